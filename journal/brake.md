# One controller for the source's room

## The problem
Beside 15,000 writes/s the [main trial](../docs/trial.md) stayed at 25 to 40 MB/s, at or under the brake's floor,
and the writers' p99 still went from 13 to 2,275 ms. Three things were wrong.

- The brake took every bad moment for the copy's doing, and learnt otherwise only after six cuts. On a
  source whose p99 wanders between 6 and 90 ms by itself, it lived at its floor.
- It also withheld connections, one for each 64 MB/s. On a real network a connection spends most of its time
  waiting for Kafka, so one connection did not reach even the floor.
- The throttle watched the same source for the same aim, with another baseline and another lever. That
  lever ended reads, scans included.

## Telling the copy's harm from the source's own
| | |
|---|---|
| Cut at once, and regrow fast | The old brake. Every checkpoint costs the rate. |
| Stop the copy for a moment, and cut if that helps | Not built alone: a bad moment that ends by itself during the stop looks the same as relief. |
| The same, but cut only at the second finding (chosen) | A bad moment costs one control period of about 3 s. Real harm lasts some seconds longer. |

A control period is also the only way to learn what the source does without the copy in the middle of a
long one. So there is one each minute while writers are seen, which costs the copy 4%.

The first version never cut at all. The round in which the copy was being stopped lowered the evidence
again, so the verdict found nothing to judge. The evidence now stands still once it is proof.

`BrakeTest` holds the controller to a model with sampling noise and a delay of 300 ms, over ten seeds. At a cliff it uses
over 65% of the room and is above it for under 10% of the time. With checkpoints for 30 s in every 100 it keeps over 80% of the rate.

A third option judged the 3 s after the control period instead of waiting for a second finding, as those rounds are not
picked for being bad. It was built and dropped: in the model it settled at up to 276 MB/s, where 200 is the margin.

## The mean and the tail
The margin is on the p99, and only the mean can be seen. The first rule, that the mean may lose half the margin, came from pgbench,
whose p99 was twice its mean. In the trial it is about five times. There that rule kept the copy near 20 MB/s for 300 s, while under a
fixed cap of 60 MiB/s the p99 between the source's own stalls was 9 to 10 ms, against 7 to 13 with no copy. So the mean
may also lose the margin of the tail that marks' commits show during control periods. Unbounded, that let the p99 reach
100 to 300 ms, so the tail counts for at most twice the mean.

## Starting tables
For the 30 s in which tables are added to the publication, writers' p99 was 70 to 400 ms, and in one run about 10 ms afterwards at the same rate of
reading. That work goes on through control periods, so it passed for the source's own. The copy now stays at its least rate meanwhile,
which gave 28 to 44 ms in four of five samples, and costs about 20 s.

## A backlog is no acquittal
With all of the above the trial beside writers took 213, 190 and 190 s, and the writers' p99 during it was 221, 3,512 and 988 ms: worse than with 0.3.0. In
the second run the copy went on at 60 to 70 MB/s for 35 s with the writers seconds behind. The wrong guess was that relief shows within 2 s.
Writers that are behind stay busy until they have caught up, so their strain became the usual. The model had no queue, and with one it fell 220 s behind.

A control period now lasts until writes are back to the usual, for up to 10 s, and gross strain cuts at the first finding. [Benchmarks](../docs/benchmarks.md#the-main-trial)
has the result.

## The lever
Only the rate. [The first brake](postgresql-writers-latency.md) found that a cap alone left the tail high, as eleven reads filled
their sockets at once. Reads that share a rate evenly stay in step, so they now take turns of about a chunk.

A cap was divided among all connections, so a copy that used one of eleven got an eleventh of it. A node's
readers now share one cap, and the coordinator gives what some nodes leave to those that are held back.

## What it cannot see
Writers are sampled 20 times a second. With three in a transaction on average, a round of half a second is
uncertain by a fifth, and a rise of the mean by less than about 15% is seldom proved. Tidemark's own marks
count as transactions, which hides some more on a source with few writes.
