# The writers' tail, and where the trial's time goes

It follows [starting-beside-writers.md](starting-beside-writers.md). The targets for [the main trial](../docs/benchmarks.md#the-main-trial) were two thirds of 0.8.0's time,
a writers' p99 of at most twice that while following, and no change later than 5 s.

**All three are missed, and the trial shows no gain over 0.8.0.** What did improve is the brake on long copies: it finds the short stalls that a copy causes, and is no longer fooled by the source's own.

[trial-timers.patch](trial-timers.patch) times the coordinator's steps, keeps each write's latency, and samples `pg_stat_activity` 200 times a second.
Every figure of the trial below is of one run with it, on 32 cores. Only the run marked so was checked. "Withheld" is how long the cores waited for the host in the whole run.

## Where the time goes

This is 635d9220, which took 53 s. The coordinator's one thread and connection are busy from 9 to 51 s, so they are the critical path.

| seconds | what goes on |
|---|---|
| to 5.1 | The JVMs start, make the pipeline's topics, and elect |
| to 6.0 | The set-up |
| to 9.0 | The first list, and placing 4,003 tables (1.4 s) |
| to 51 | Publishing 10.1 s, its rests 10.5, describing and choosing 5.1, confirming and marking starts 7.4, waiting for topics 4.3, and lists and fingerprints about 4 |
| 13 to 38, meanwhile | Nine tenths of the rows are read, at 100 to 210 MiB/s. Nodes and brokers use 17 to 20 of their 22 cores. |
| to 53 | The last small tables |

Half of the tables were live at about 45 s, and nine tenths at about 52. The least for this design is about 25 s: 9 for the start, and 16 for [Kafka to make the topics](small-tables.md#the-limit).

The triggers' new work since 0.8.0 does not slow the start. In CPU time of one PostgreSQL 15 backend, with 4,000 tables:

| | 0.8.0 | 635d9220 |
|---|---|---|
| The set-up, ms | 690 | 1,030 |
| Publishing, ms a table, for the first and the last 2,000 | 2.0, 1.9 | 2.1, 1.8 |
| Describing one table, ms | 1.1 | 1.0 |
| A mark, ms | 1.1 | 1.1 |

## The slowest hundredth of the writes

| cause | how it showed |
|---|---|
| **Waiting for a core** | In nine runs of twelve. The slow writes were mostly in no wait of PostgreSQL's, and half or more of their time was the queue behind the write before. 2.7 to 5 readers were running then, against about 1 on average. The writers' backends waited 0.4 to 1.2 s a second for cores, against 0.2. |
| Filling new log segments | In the other three, where 53 to 81% of the samples of slow writes met one. The p99 was then 32 to 66 ms. It comes while the nodes only follow too, once with a p99 of 65 ms. |
| Publishing | It adds to the first: we estimate that the source spends 1 to 2 more cores on it, counting the writers' searches of their plans. |

So the p99 of a 5 s stretch goes by how many of the source's ten cores are busy: 4 ms at 3, 5 to 8 ms at 4, 7 to 12 ms at 5 to 5.5, and 11 to 70 ms at 6.5 to 7.5.
The copy costs the source about 120 s of CPU, on top of the 3 cores of following. **That is the limit:** a p99 of 8 ms leaves it about 2 cores, and so takes 60 s after the first 10.

## The worst lag

- With no rests in publishing, the server's decoding fell 150 to 250 MB of log behind, or about 2 s. With them it was mostly under 30 MB.
- In 635d9220 the peak came while 200 MiB/s were read and 1,600 tables started.
- Most other peaks came while the last 2,000 topics were made, with little being read and the brokers using fewer cores than before. We guess that they wait for their disk. **That was not traced.**

## What was tried in the trial

| | seconds | p99 during, ms | after | worst lag, s | withheld, s |
|---|---|---|---|---|---|
| 0.8.0 | 84, 105, 70 | 58, 66, 8.3 | 3.9, 4.8, 3.4 | 7.8, 7.4, 4.1 | 36, 136, 7 |
| 635d9220, whose rate had passed the cap before that began | 53 | 16 | 4.8 | 5.4 | 4 |
| No rests, at a fixed 150 MiB/s | 50 | 25 | 3.4 | 7.0 | 2 |
| That with [spaced reads](spacing-reads.patch) | 52 | 18 | 3.8 | 7.3 | 1 |
| That with 500 tables in a commit | 59 | 61 | 8.5 | 5.6 | 5 |
| 20 in a commit, no rests, spaced reads and no cap | 57 | 46 | 65 | 6.0 | 2 |
| The new cap, at 70 tables a second (67 MiB/s) | 83 | 8.3 | 4.0 | 4.4 | 3 |
| **At 100 (96 MiB/s, chosen)** | 69 (exact), 73 | 32, 10.7 | 4.1, 4.3 | 3.1, 8.0 | 29, 27 |
| At 130 (125 MiB/s) | 69 | 12.1 | 4.1 | 6.2 | 38 |

Larger commits halve the time of publishing, but the coordinator then waits as long for topics, and the writers fare far worse.
Time and p99 trade against each other, and the writers win, as before. That costs 15 to 20 s against the one run with no cap, part of which is the busier host.

Under a cap the small tables fall behind, and take 10 to 17 s after the last start, at about 100 a second and under 20 MiB/s. **That is the largest part that could go at no cost to the writers, and it was not traced.**
In three of these runs the brake stopped the copy for 40% of that time or more, probably for a comparison (below). So a comparison now waits for a minute of copying. The trial has not run since.

## The cap while tables start

It was 96 MiB/s, from three seconds into a look. The first looks are shorter than that, so the rate could pass it beforehand, and each long look ended with a control period.
It also held a database of terabytes to that rate until its last table had started.

A copy cannot end before its last table starts, so reading faster than keeps up with the starts harms the writers for nothing. The cap is now the mean size of a table, times the 100 that start in a second, from the first look to the last.
For the trial that happens to be 96 MiB/s again. For 30 TB in 4,000 tables it is no limit. The 100 was measured on this hardware, and a slower start only makes the cap looser than it need be.
A rate that follows the bytes and the time left was not built, as it would put its peak at the end.

## Short stalls

A sample that meets far more writers than those before it is a **stall**. Samples see what arriving writes see, so stalls in a hundredth of them set the p99.

| option | verdict |
|---|---|
| A gauge of stalls, with control periods | Not built. Two seconds hold one stall or none, and a usual goes stale when the host gets busy. |
| The time of Tidemark's own queries | Not built. It also shows the pauses of the node, which the copy causes and the writers never feel. |
| **Turns with and without the copy, scored in pairs (chosen)** | It needs no usual. It takes 35 s or more to prove harm, and about 10 s at half the rate to find none. |

The pairs' order is drawn at random, so that no periodic job can suit it. In `StallsTest`, 15 of 1,942 comparisons blamed the copy for random stalls, and none of 908 for periodic ones.

On PostgreSQL, we then held up pgbench for 60 ms about once a second.
When the copy had no part in that, there was no cut, but the copy stood still for half of the time: the stalls raised the *mean*, and brought one control period after another. That fault [was as old as the brake](bugs/own-stalls-throttle-the-copy.md).
So stalls of up to half a second are now left out of the mean. With a tenth or a quarter of a second, stalls of 400 ms still brought a needless cut in one seed of 40.

The final code ran once each way on PostgreSQL, for three minutes under `max_read_mb_s = 14`, on a machine that was overloaded sevenfold. **Those runs are weak evidence.**
Where the stalls followed the copy, the first comparison missed that, and the second halved the cap after 50 s. The cap had been far above the rate, so the stalls went on.
Where they did not, no comparison cut the rate. But the mean brought a cut to 6 MiB/s in the first half minute, when the node shared starved cores with the server.

These are medians in `BrakeTest`, whose source can be read at 600 MB/s. The first two rows predate that filter, and all predate the wait of a minute.

| | before | after |
|---|---|---|
| Time stalled, if the copy causes a stall every 2 s above 12 MB/s | 2.2% | 0.3% |
| The same for random stalls above 200 MB/s, and the rate | 1.8%, 241 MB/s | 0.4%, 136 MB/s |
| MB/s beside the source's own stalls, which vary by the minute | 531 | 547 |
| MB/s beside its own stalls of twenty times a usual write | 31 | 551 |

## What the brake still cannot see

- A writer that waits for a core before its transaction has an id. That is the trial's main cause.
- Stalls of an application whose connections are all busy anyway, as they cannot pile up.
- Short stalls that come less often than every four seconds, or in a copy's first minute.
