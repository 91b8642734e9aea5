# A copy beside a slow broker

## The problem
On 80 machines [every large table went at the pace of the slowest broker](where-the-time-goes.md#what-stands-in-the-way), while the others were half idle.
The target for one broker 40 ms farther than the rest is 70% of the rate without it. **It is missed, and nothing here that would mend it has shipped.**

## A far broker
These ran on 32 cores with the [quicker start and end](pacing.md#the-start-and-the-end), one run each, and were stopped before their checks. Times are from a trace of the planner, to 2 s.

| 20 million rows | time | a commit's records | its steps after them | its host withheld |
|---|---|---|---|---|
| `copy-distant` | 20 s | 0.07 s | 0.2 to 0.3 s | No CPU |
| `copy-slow-broker` | 52 s | 0.6 to 0.8 s | 0.55 to 0.75 s | 102 s |
| The same with twice the first allowance, and quicker growth | 50 s | 0.9 to 1.5 s | 0.6 to 0.7 s | 155 s |

That is 38%, and the busy host makes it too low by an unknown amount.

**More work in flight does not help.** A chunk waited 2.1 s with nothing queued. At 35 to 40 chunks it waited the 3.4 s that the pacing aims for, and at 50 it waited 4.2 s, for no more rows.
The records' step grew tenfold for a fivefold round trip. A follower takes 1 MB of a partition in a round trip, and a shard sends records for under half of its cycle.

With three brokers and three replicas, every write waits for the far one. No choice of partition avoids it.

## A narrow broker, and staging that avoids it
`slow_broker_mb` caps one broker's link in each direction. Staged chunks are a third of what brokers receive, and may go to any partition, as their marks say where.

[steering-staged-chunks.patch](steering-staged-chunks.patch) makes `_chunks` a replicated topic with six partitions for each shard. With `-Dsteer=learn` a reader picks the partition whose last write was quickest, and forgets that time over 20 s.
With `-Dsteer=oracle` it is told which broker is slow. The patch ignores refusals and deleted topics.

This is `copy-distant round_trip_ms=2 brokers=6 partitions=24 rows=3000000 slow_broker_mb=6`, on 8 shared cores, one run each, and unchecked. The least time is computed from an even sixth of 510 bytes a row, or of 330 without staging.

| staging | time | least time on that link | longest wait of a chunk |
|---|---|---|---|
| The shard's own partition, as shipped | 56 s | 42 s | 4.3 s |
| Told | 48 s | 28 s | 4.7 s |
| Learned | 46 s | 28 s | 4.4 s |

So it gained a fifth where a half was possible, and readers need not be told. Only four or five chunks were on their way, and the slowest shard's commit released them together.
The narrow link probably stood idle while the next were read and staged. [Spreading the reads](pacing-spread-reads.patch) might fill that time, and was not tried with it.

**It was left out.** One run on one machine shows a fifth, beside a broker that is far slower than the rest. The price is 1,152 more replicas at 64 shards, which every follower's fetch visits.
The placement of the tables' replicas also counts on knowing where staging goes, and a second replicated home for chunks needs the first one's care about deposed leaders.

## What stands in the way
The output is the other two thirds, and a hash of the key fixes its partitions. So perfect steering gives at most 1.55 times the rate, which would be 1,200 MB/s on those 80 machines against a target of 2,100.
The rest takes moving replicas off a slow broker, which is the business of Kafka's operator.
