# A backfill of a table with many lanes was journaled once for each shard

**Found by** an independent tester (a model). It was what remained of [a heap's exhaustion](backfill-kept-journal-batches-alive.md).

**Seen.** A column was added and filled in one transaction, or a long transaction committed while no node ran. With 32 shards, 1.5 million rows took 27 GB of the relay's spill disk.

**Cause.** The relay deals a table's changes out only once its shards have reported the last DDL, and a position beyond what earlier relays wrote. No shard reports inside a transaction.

**Fix.** Both rules still go by the lanes' reports.

- A report's `intake` also names the columns that pick the lane, if the lane keeps them through DDL. `Intake.after` gives the next intake, and the relay deals by it at once. The merger calls the same function, and a lane that came out otherwise would announce a gap. That happened in none of 8,000 seeds.
- A report from before the relay counts if no start or DDL of the table follows it. The relay sees that in its own log, or else reads the shard's journal back to the report. It does so only once a transaction has sent 8 MB to every shard, as a round trip for each batch would delay every takeover.

A report had to lie beyond the earlier relays' batches because a merger compared their transactions with the new relay's. A shard now gets every transaction that it is spared, empty, so that reason had gone.

| option | why not |
|---|---|
| Wait for the reports | They come after the transaction. |
| Report inside a transaction | A report promises consumers all records up to its position, so it would take a second kind, and positions within a transaction. |
| Write the changes once, for all shards to read | The disk would grow with the job, but the time still with the shards. |
| Guess from the new shape alone | Lanes keep the columns of an earlier start, which a new relay has not seen. |

**What remains.** Every shard still gets the rest of a transaction that changes the table's key, drops a column that picks its lanes, renames or attaches it, or alters it under an `on_schema_change` that does not evolve.

**Cost.** About 50 bytes in the report of each lane of a table that has several.

| seconds until every shard has passed 150,000 rows; one run each, on six shared cores | before | after |
|---|---|---|
| Filled with its DDL, 32 shards | 22 | 3.0 |
| The same with 64 shards | 24 | 4.1 |
| Committed while no node ran, 32 shards; with the node's start | 33 | 9.0 |

A backfill that follows its DDL by five seconds takes 3.0 s too.

**Tests.** `DealsTest`: four cases fail without the fix, and three if an old report is trusted unchecked. The simulator's transactions are seldom long enough for the second rule, so the 8,000 seeds ran with every change counting as long.
Four of them failed. One fails without this change too. The others take another course with it, and were not traced to their ends: a repair that did not finish in time, and two faults of events topics after lost or parked output.
