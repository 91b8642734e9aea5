# What a node holds, and what bounds it

We listed each field of `core`, `kafka`, `postgres` and `server` that is initialised with a collection or a byte buffer, and read the classes in which one could grow with rows, commits or time.
The others were judged by their keys. Heap dumps of nodes that ran out of memory gave the rest. Commands and local variables were not searched.

## Had no bound, and have one now

| what | grew with | bound |
|---|---|---|
| [Doubtful commits, and the index of a spilled window](bugs/outage-in-the-copy-of-many-tables.md) | Commits while no node ran | An eighth of the shard's budget; on disk |
| The [batches of rows that wait for Kafka](bugs/backfill-kept-journal-batches-alive.md) | Lanes, squared | Rows are copies. |
| [Changes that wait for their commit](bugs/arrow-rows-waited-outside-the-budget.md) | Lanes, times 256 KiB | They spill. |
| [Records that are being parked or drained](bugs/parking-opened-a-whole-turn.md) | The backlog | Half a batch for each shard |
| [Each shard's journal batch](bugs/every-shard-parsed-a-whole-batch.md), in the relay and once parsed | Shards, times megabytes | A sixteenth of the relay's heap |
| The commits that `RollCalls` keeps, and the rows whose pages the relay has yet to find | Shards, times up to 0.7 MB and 2 MB | 0.15 MB for each shard, and 16,384 rows in all |
| The [tokens of a scan by page](bugs/tokens-of-a-repair-filled-the-heap.md) | Reads, times open transactions, times lanes | 64 KiB for each lane |
| The [labels of enums](bugs/each-table-copied-its-enums.md) | Tables, times labels | One copy |
| A large [journal batch of which a row was still held](bugs/large-batches-outlasted-their-turn.md) | Shards, times 64 MiB | One for the node |
| A batch or a chunk [from a larger node](bugs/large-relay-killed-a-small-merger.md), and a row that a reader gets | The row | About a sixth of the heap |
| A [record that has grown](bugs/row-grows-as-it-is-encoded.md) | Up to 13 times the row | It stays compressed, or is opened up to a quarter of the heap. |
| [Each shard's](bugs/many-shards-small-heap.md) output batches, journal fetches, chunk in hand and last bundle | Shards, times megabytes | Shares of the heap for all together |
| The metadata of each shard's own client | Shards, times partitions | Its own partitions |
| A merger's windows [after `shards` is raised](bugs/mergers-kept-their-old-budget.md) | The ratio of the two numbers | The new share |

## Had a bound already

| what | bound |
|---|---|
| `HeldEvents`, `Outbox`, `WindowBuffer`, `RowMultiset`, `BatchParts`, `LargeRow`, `SortedPartition` | They spill. |
| `Sender`, `Prefetcher`, `RecentChunks`, `RunIndexCache`, `PartCopy`, `ParkedRecords` | Bytes or permits |
| `RollCalls`, `Returns`, a mark or another message in the log, a name on the wire | 20,000 commits, 2,000 tables, 16 MiB and 1 KiB |
| The coordinator's maps, routes, gates, lanes, writers, ledgers and reports | An entry for each table, lane or topic |
| Membership, the planner's inbox and the tasks | An entry for each node or task |

## Still grow

| what | by how much |
|---|---|
| What is kept for each table, and a transaction's DDL until its commit | With the number of tables and columns. Nothing spills. |
| Kafka's consumer of each shard's journal, and the pool of shared clients | With the square of `shards`: about 50 MB at 128 |
| A journal fetch | A broker sends at least one batch, and a large relay makes them up to 8 MiB. Many shards that are all behind can hold two each. |
| `InheritedPart` | About 20 KB for each part of a window that a successor has fetched, and a part stands for 16 MiB of journal |
| `BatchStarts`, the replayer's bookmarks, `Outbox`'s index | Tens to hundreds of bytes for each second of an open window, or each batch on disk |

## Storage

None of these is a buffer, and none was changed.

| what | why it has no bound |
|---|---|
| `_parked` | It holds saved changes, which would take the same room in their topic. [A bound would be a gap.](parked-lanes.md#no-bound-and-giving-up) It is trimmed only while its shard has no backlog, so delivered records stay beside one that lasts. |
| The catalog and `schemas` | They are the record of tables that have gone, which consumers and later namesakes need. That is [about 4 KiB a table](full-scale-0.6.0.md). |
| Kafka's `__transaction_state` | Kafka compacts it by segments of 100 MiB, which the run of two hours did not fill. |
| The store's half-made copy | The store is the test bench. One is left by each crash during a rewrite. |
