# `purge` deleted present rows of an `arrow` table

**Found by** an independent tester (a model).

**Seen.** An application reloaded a table by `TRUNCATE` and `INSERT` in one transaction. `purge --yes` exited 0, and a new consumer then got none of those rows. It happened to the purged table, and to a neighbour in a shared topic that excluded nothing.

**Cause.** `purge` judged a record by its `seq` header, which is that of its first row. An `arrow` record can hold the truncate, which lies below `first_seq`, and the rows that follow it.

**Fix.** `OldRecords` judges a record by its header `last_seq`, both where it cuts and where it reports what a cut would take.

**Cost.** None.

**Tests.** `PurgeSparesIT.rowsThatShareAnArrowRecordWithATruncateStay` and `aNeighbourWhoseRowsShareAnArrowRecordWithATruncateIsNamed`.
