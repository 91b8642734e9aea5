# What a giant table costs its shard

## The problem
[Tables stay in their shard](architecture.md), and a shard's state is saved whole. That is right only
if the state does not grow with the data, and if a huge or hot table leaves its neighbours prompt.
Both were measured on a shared 32-core machine, so times are high and noisy.

## State at a million chunks
`GiantShardTest` (the second row with `-Plong`) runs a real merger and its checkpoints over a journal
made up in memory. One shard copies 250 tables at once, each cut into the most regions that a planner
asks for, 256, from chunks that arrive out of order. A million chunks of 4 MB are 4 TB, twice a
shard's share of 30 TB. The load average was 60 to 145.

| chunks | largest checkpoint | heap held | takeover, three runs |
|---|---|---|---|
| 20,000 | 1,503,952 bytes | 32 MB | 495, 628, 365 ms |
| 1,000,000 | 1,503,968 bytes | 28 MB | 148, 307, 479 ms |

State follows the tables and their regions, 6 KB of checkpoint for each, and not the chunks, because
adjacent covered ranges merge. The takeover is the time to decode the checkpoint, replay the 100
chunks after it and list what is uncovered. Those chunks are empty and there is no Kafka, so a real
one adds the fencing and the fetching of staged rows. The second row is faster only because its JVM
is warm. One more run of it was stopped after 100 s, before its takeover. The planner's side is in
[planning.md](planning.md).

## Neighbours
`NeighbourBenchmark 3000000 30000 4`, on commit 9663d29, has one node with two shards. Twelve small
tables take 2,000 writes/s, and half of them are made to share a shard with a giant of 3 million rows.
The figures are the small tables' lag in ms, from commit to a `read_committed` consumer, for each of
four runs. The first had a cold JVM. The load average was 134 to 146.

| the giant is | its shard, p50 | its shard, p99 | other shard, p50 | other shard, p99 |
|---|---|---|---|---|
| idle | 146, 112, 114, 102 | 272, 164, 528, 158 | 153, 113, 115, 103 | 272, 174, 544, 153 |
| taking 30,000 writes/s | 163, 241, 268, 186 | 323, 454, 475, 292 | 144, 191, 186, 153 | 240, 339, 360, 239 |
| copied at full speed | 2,457, 1,482, 1,622, 1,638 | 3,473, 2,228, 2,277, 2,129 | 391, 235, 251, 214 | 884, 456, 884, 407 |

A hot table costs its neighbours about a tenth of a second. A copy at full speed does delay them, by
about 1.5 s: readers outrun the merger, and a live change waits in the journal behind every chunk
that was offered before it. That stayed under the 5 s promise. The other shard shares only the node,
the broker and the store, and its lag about doubles.

The planner's cap on tasks in flight bounds that queue. We changed `Planner.MAX_TASKS_PER_LANE` by
turns in one process, after a cold run, at a load average of 147 to 176:

| cap | the copy, s | its shard, p50 | its shard, p99 |
|---|---|---|---|
| 32 | 9.4, 8.7, 5.7 | 1,712, 1,646, 1,089 | 2,441, 2,228, 1,581 |
| 8 | 8.6, 7.5, 6.2 | 892, 782, 733 | 1,376, 1,400, 1,155 |

Here a cap of 8 nearly halves the wait and costs the copy nothing. It also limits a lane to 8 reads
at once, which would slow a copy from a slow or distant source. That case was not measured.

Those figures say more about the machine's load than about the cap. On 16 cores of their own, 1f0da5d gave the giant's shard a p50 of 557 to 647 ms
and a p99 of 790 to 1,015. [Steering by added lag](scale.md#steering-by-the-lag-that-is-added) makes that wait a setting;
[scale-runs.md](scale-runs.md#neighbours) has it at the default.

## Why a table moves only with its shard
Moving one table to another shard would free its neighbours altogether. It was designed, and not built: a mark at which the old
merger saves the lane, and the new one waits for that commit and goes on from it.

- Under `shared` topics a table must stay in one partition. A second writer there would hide the first one's records behind its own
  open transaction, which ties the two shards together again.
- Under a topic for each table, its `early`, `schemas` and `progress` records would change partition. A consumer that skips
  by `seq`, as the manual tells it to, could read the new partition first and drop the old one's events.
- A gap can hide the mark from one of the two shards, so that both or neither would own the table.

Instead a table that is huge or hot when it is placed gets shards of its own, and a hot shard sheds the other shards of its node.
A table that turns hot later stays where it is. At 30,000 writes/s that made no difference to its neighbours that could be measured.
