# Lag passes 5 s beside a default copy (open, in part)

**Found by** the project's own benchmarks, with 5.1 to 14.7 s.

**Cause.** Each shard began with three chunks, kept one on its way whatever the wait, and rested for two seconds at most. Many shards on one slow broker add up to more than the promise allows.

**Changed.** A shard begins with one chunk. While that waits too long, each rest builds on the last, up to 16 s, so the copy still ends.
In the model of 64 shards, the wait now settles under 5 s, where it stayed at 6.65.

**On real processes that is not enough.** 16 shards copied 16 tables of 200,000 rows, under a Kafka quota of 3 MB/s, with `max_slowdown_percent = 0`.
Each is one run on a busy machine. The lag is that of a table that took four inserts a second.

| | before | after |
|---|---|---|
| Worst lag in the first minute, s | 36 | 43 |
| Worst lag of each later 10 s | 9.5 to 14.3, and 6.1 and 4.0 at the end | 11.5, then 3.7 to 7.8, and less at the end |
| The copy, s | 145 | 192 |

**What is left.** All shards send their first chunk before any has seen a wait, and one that has little left sees few. That takes an allowance for the whole cluster, which was not tried.

**Tried and failed.** A copy also crawls when Kafka is slow for another reason, and the longer rests make that worse: with waits of 3 s, a shard rests 4 s after each chunk instead of 0.5.
Putting up to 3 s down to the way let eight shards in the model queue for 4 s, and 64 for over 5. A shard cannot tell the others' queue from a slow Kafka, so the lag comes first.

No change to one shard's limit can pass the marked tests. The first wants a shard to begin with no chunk. The second wants it to grow at a steady wait of 3 s, where `doesNotTakeTheQueueThatItStartsBehindForTheLengthOfTheWay` wants it to stay at one.
Both need an allowance for the whole cluster.

**Tests.** `InFlightLimitTest.manyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds` passes. `theFirstChunksOfManyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds` is marked as a known issue. Both are models of the brokers' queue.

**Since then,** [the limit measures the way](../pacing.md), and a wait of 3 s that the copy does not cause no longer makes it crawl.
