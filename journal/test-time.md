# What a full test run costs

## The problem

A full run took 27 minutes on 32 cores, and was to take under 20. The 180 classes of `service` that start real processes took 17.5 of them.
Most have a table or two of a few rows, so their cost is that of starting JVMs, and of waiting for elections, marks and takeovers.

## What was tried

A lone broker, from its start until a second after it serves. One run each, and two with an archive.

| | seconds until it serves | CPU seconds |
|---|---|---|
| As it was | 2.5 | 6.3 |
| Without the optimizing compiler | 2.5 | 3.9 |
| **That, and a class archive (chosen)** | 0.9, 1.1 | 1.8, 2.1 |
| The same with `AOTClassLinking` | 1.2, 1.0 | 2.2, 2.0 |

`JAVA_TOOL_OPTIONS` would reach every child with no change to the program, but each JVM then prints a line that tests of error messages would see. So `JavaProcess` takes a property.

## What came of it

We expected that to halve the run, and it did not. With twelve forks, and about five cores taken by other work, `service` took about 16.5 minutes.
Two samples of its threads had 17 cores busy: 3.9 in the brokers' request threads, 3.4 in compilers, 2.6 in main threads, and the rest spread thinly.
So a pipeline that has nothing to do is what costs most. Paying less for idle tables would shorten the tests too.

On an idle machine, with ten forks, the whole run took 22 minutes.
Two stretches leave most cores idle, and neither was changed. Building the modules in turn, with `core`'s simulations, took 4.5 minutes beside other work.
`examples`, `compatibility` and `acceptance` took about 5, and wait for `service` only because the rig is among its tests. A module for the rig would let them run beside it.

**Runs do not share a machine well.** Every rig polls while it waits, so an overloaded machine does more work for the same tests. Beside eight other jobs, at loads of 130 to 290,
three runs got through 47 to 90 classes in about 17 minutes each, and were given up. Taking turns was faster for all.

## When it had grown to 37 minutes

The times below come from one run on a loaded machine. `core` took the first 6 to 8 minutes, as every other module waited for its simulations.
Then the 220 classes of `service` took 16,600 s between them, in ten forks. The other three modules had 2,900 s.

We replayed those times through a model of the forks, with `LeftRowsIT` (953 s) split. It assumes that more forks slow no class down.

| forks | minutes, in alphabetical order | in reverse | slowest first |
|---|---|---|---|
| 10 | 29.7 | | 27.7 |
| 16 | 19.4 | 19.9 | 17.3 |
| 18 | 17.3 | 18.2 | 15.4 |
| 20 | 16.3 | 16.8 | 13.9 |

Two tests with one node each, on two cores, kept about 1.4 cores busy, so about 22 forks fill 32 cores. `.ci/run` now gives 17 to `service`, and 2 to each of the other three modules.
With the slowest first, no class but `LeftRowsIT` has to be split, as the next takes 9 minutes. Failsafe 3.5.5 is the first that lets us name its file of times.

The tests of `core` get a Maven of their own, under `nice`. A module for the simulations would have kept it to one command, but could not have lowered their priority.
Fewer visible cores would have tamed them too, but `SimulatorTest` counts its seeds by those, so only the common pool is made smaller.

A dry run of JUnit selected the same 494 classes, with the same counts, before and after. A planted failure on either side failed the script.

The rig was left alone. In those two tests the largest costs were the broker's request threads (44 of 256 CPU seconds), the test JVM's compilers (33), and the nodes' main threads (26) and compilers (18).
In the loaded run a node's restart took 7 to 9 s, which we took for an idle wait. Alone it took under 3 s.

**The model was wrong.** With 17 forks, and a few cores taken by other work, the run took 37.5 minutes at a load of 120 to 285. The classes took 1.7 times as long as the model had them.
The whole costs 750 minutes of CPU, which is 23 minutes of 32 cores, so only less work can bring it to 20. With 14 forks the load was still 200, and a test timed out, so `service` has 11.
