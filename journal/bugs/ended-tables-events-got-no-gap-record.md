# The events topic of a table that had ended got no gap record

**Found by** two independent testers (models), on real processes. The simulator then found a third way.

**Seen.** A dropped table's events topic lost its last records in a power loss, and was not told. Nor was that of a table under `on_drop = "ignore"` which was dropped while the pipeline was halted.
In the simulator, neither was that of a `debezium` table which owed no deletes, and was dropped between a new epoch and its start.

**Cause.** Only a lane with a table wrote gap records, and not once it had retired. After a lost history, only a table with no copy kept its events topic in its debt.

**Fix.** A retired lane writes the gap record of a loss, and a forgotten one is recalled for that. Every first lane's debt keeps its events topic.
A table that ends with no debt is listed in its shard's blank checkpoint, and the first transaction brings its gap record. That has the base itself as its `seq`, which lies below any namesake's.

**Turned down.** A debt for that last case. A lane that retires again writes another last report, and the rows that the table has left depend on the first.

**Cost.** A loss in a shared events topic shows all its forgotten tables as retired again, for about ten seconds.

**Still open.** A topic that is deleted while its name is vacant gets no gap record. Deleting it is allowed, so it is no loss, and a namesake's mark cannot say which topic its `seq`s were in.

**Test.** `LostEventsTest`.
