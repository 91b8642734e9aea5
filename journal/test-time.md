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
