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
