# Staging on the quickest brokers

## The problem
Staged chunks are [a third of the brokers' bytes](where-the-time-goes.md#what-stands-in-the-way). A wide table's chunk lies in a dozen shards' partitions, so it waited for the slowest broker there, and again at the commit.
The source still has a chunk's rows, so the plan was to stage with no replication, and to read a lost chunk again.

## Why a lost chunk cannot be read again
The promise is that no `seq` has two contents, also for a `read_uncommitted` consumer, and that the last record of a position says `last`. A second read has other rows, as the source has moved on.
So a merger may pass over a chunk only if no record from its high mark on has ever been stored. A wide table adds nothing to that, as each lane has its own `seq` and its own coverage. Neither does a deposed merger, which is fenced before its successor looks.

Both histories below have only faults that are promised to heal: all nodes are killed in a copy, and then the brokers that hold a chunk get empty disks in turn, each once Kafka is in sync again.
No number of copies that a reader writes survives that. Only Kafka makes a lost copy again while no node runs.

**1. The chunk was sent in part.** Its owner had stored the first 300 of 1,000 records, and a `read_uncommitted` consumer has them. This is the usual case, as [a copying merger nearly always has a chunk in an open transaction](bugs/lost-chunk-truncates.md).
The 300 can be copied from the topic. None of them says `last`, so a 301st must follow at the same position, and its row is now nowhere. A torn commit does not have this problem, as a manifest proves that all of its records exist.

**2. The chunk was never sent.** A successor finds the high mark, no chunk, no record of it, and new leaders. It finds just the same after a power loss that spared the journal and took the chunk with its commit, whose records `read_committed` consumers have had.
Passing over the chunk is right in the first and [gave 12,251 `seq`s two contents](bugs/lost-chunk-after-a-power-loss.md) in the second. Nothing that an owner records before it sends can tell them apart, as that record comes after the high mark and can be lost with the commit.

| rule | why not |
|---|---|
| Only the owner that is the first to meet the mark passes over it, and commits that before it sends more | It leaves out both histories, which have a successor. A broker's death often costs a shard its owner, so they are not rare. |
| A successor passes over it if no leader has been elected and nothing is aborted | It heals only an operator's deletion of the topic. A lost broker always means elections. |
| Sync an intent to disk before each chunk is sent | It tells the second history from the power loss, for a sync on three brokers in each commit. The first remains. |
| Also adopt the aborted records, end their position with a made-up record, and repair the table | It may be sound. But consumers get a change that never happened, the aborted live changes and `early` must be adopted too, and a whole table is read again for one chunk. |
| A fresh copy with no operator | A gap and a `truncate` for a healed fault, and a keyless `debezium` table needs its sinks emptied. |
| Replicate a chunk just before its first record is sent | That is all of the cost, and live changes would wait for it. |
| Two replicas instead of three | Kafka makes those again, and it saves an eighth of the brokers' bytes. But with one in sync the high watermark stands still, so a chunk that was acknowledged just before its leader died can be unreadable until that broker is back. |

All were judged on paper. **So chunks stay replicated, and a lost one still fails its table.** The script that empties `_staging` in mid-copy and demands no `truncate` asks for what history 1 rules out.

One copy or two was thereby decided by argument. One would also hold a shard up for as long as a single broker is down, and two fail in the histories above.
So `copy.always_replicate = false`, which wrote two, has gone as well. That costs its users what it [gained on narrow links](staging.md#on-separate-machines). Its marks are still read.
[unreplicated-staging.patch](unreplicated-staging.patch) stages one copy under `STAGE=single`, on 01707d42. It compiles, and was never run.

## What was built
- **Four partitions for each shard:** its own, and three in `_chunks`. Tidemark places those itself, as Kafka gives neighbouring partitions two brokers in common. They stay a shard's own, so trimming and `purge` are as they were.
- **Times are learned by broker.** [The earlier trial](slow-brokers.md#a-narrow-broker-and-staging-that-avoids-it) kept them by partition, so each of 500 would have to be tried. A write's time now counts against its three replicas, and is halved every 10 s.
- **No turns.** A node made only two writes at a time for a table, which spares a lone broker that syncs. Writes with a choice do without that.
- **A late leader is passed over.** After 0.3 s a merger asks a follower too, and the chunk's hash shows whether the answer is right. Only the leader can say that a chunk is lost.
- **The placement of tables' replicas** counts the staging only where readers have no choice. Where Kafka refuses `_chunks` it is therefore left out wrongly.

Reading a shard's partitions ahead of the journal would begin each fetch sooner, and was not built. On 80 machines mergers waited 17% of their time for chunks, but 74% for the journal, and six chunks are already fetched at once.

## Measurements
Each comparison ran in turns on 32 quiet cores, which two or three scenarios divided among them. Every run here was exact. Times are seconds.

| 635d9220 against a choice on any three brokers or more | before | after |
|---|---|---|
| `copy-distant round_trip_ms=2 brokers=6 partitions=24 rows=3000000 slow_broker_mb=6`, 10 cores | 53.8, 48.1, 52.6 | **37.9, 39.4, 40.5** |
| `copy-slow-broker rows=10000000`, 22 cores | 35.5, 31.5, 28.1 | 34.6, 33.8, 34.8 |

The first is 1.34 times the rate, where the narrow link allows 1.5. Its parts were not timed one by one. Two more scenarios of that comparison were cut off by its time limit.

| three brokers, with the pacing of 49cb7b55 | no choice | a choice of leader |
|---|---|---|
| `copy-slow-broker rows=7000000`, 12 cores | 29.8, 24.4, 25.0 | 26.2, 29.1, 27.9 |
| `copy-distant rows=7000000`, 11 cores | 18.4, 12.3, 12.1 | 12.5, 11.7, 13.3 |
| `copy brokers=3 stock=on`, 9 cores | 14.1, 10.3, 10.3 | 10.5, 9.3, 10.2 |

**A wrong guess:** that on three brokers a choice of leader would gain. Beside the far broker its median was a tenth worse in both comparisons, though within the other's range. So it takes four brokers to get a choice.

**One broker of three that is 40 ms farther still halves the rate,** against a target of 70%. Every write of staging and of output has a replica there, so no choice of partition avoids it.

## Checks
`WriteTimesTest`, `StagingPlacementTest` and `StagingIT`, whose test of a frozen leader failed without the second fetch. The simulator stages each shard's chunks in two partitions, under the same losses and oracles as before.
