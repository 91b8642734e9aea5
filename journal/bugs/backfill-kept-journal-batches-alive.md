# One backfill of a table with many lanes ended every node, at every start

**Found by** an independent tester (a model).

**Seen.** A column was added and filled in one transaction. With 32 lanes, 150,000 rows ended a node of 256 MB, and with 64 lanes, 400,000 rows ended nodes of 4 GB. Each successor died at the same place.

**Cause.** After DDL the relay gives every shard all of a table's changes, and a shard emits only its own. Each was a view of its journal batch, and counted as its own bytes while it waited for Kafka. So a megabyte of output kept as many megabytes of journal alive as the table has lanes. `early`, events topics and `arrow` had the same fault.

**Fix.** The parser copies every image, so no code can hold a view. It already did that for the neighbours of a large row. A large image stays a view, as its holder has the `LargeRowLock` until it is sent or on disk.

| option | why not |
|---|---|
| Copy where a change begins to wait | There are four such places, and the next one would be forgotten as these were. |
| Send what is pending after each journal batch | Batches of output would shrink with the number of lanes, and a sender that is behind would still hold the views. |

**Cost.** One copy of each image in each shard that gets it.

**What remained.** The relay still wrote such a transaction [once for each shard](backfill-went-to-every-shard.md), also to its spill disk. With ten times the rows that was 27 GB. No node died then, but on a busy machine only 4 of 32 shards were through after 200 s.

**Tests.** `BatchParserTest` overwrites a batch that has every kind of entry. `MergerMemoryTest` compares the live heap with the budget.
