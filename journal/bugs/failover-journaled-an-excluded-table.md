# After a failover, an excluded table's rows went to the journal

**Found by** an outside tester of the operator's tools.

**Seen.** A table was added to `source.exclude` and retired. A failover lost the `ALTER PUBLICATION DROP TABLE`. The table's new rows went to `_journal` from then on, also after a restart.

**Cause.** `TableReconciler` takes a retired lane for proof that its table has left the publication, and the relay's route outlives both.

**Fix.** Each session of the coordinator releases the retired tables that its config leaves out, in `ReleaseRepeater`. As with a table that has just been excluded, what is written before that release can still reach the journal.

**Cost.** One query for every five such tables, each time the coordinator connects.

**Test.** `UndoneReleaseIT`, `UndoneReleaseTest`.
