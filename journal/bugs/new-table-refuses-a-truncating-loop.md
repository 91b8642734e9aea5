# After a new table, a loop cannot truncate every table

**Found by** the author of the look at a new table's schema. 0.6.0 has it only after rarer commands.

**Seen.** A superuser's transaction made a table, and then truncated Tidemark's own. It failed with "pending trigger events".

**Cause.** The commit must look whether another transaction has renamed or closed the new table's schema. That hangs on a deferred trigger, whose table PostgreSQL will not truncate.

**Fix.** None. `TRUNCATE` fires no event trigger, and makes that check before its own triggers fire, so the work cannot be brought forward as it is for `ALTER TABLE`.

**Tried.** The only other hook at a commit is a cursor `WITH HOLD`. With one open, `COPY FREEZE` into the new table failed, which is plainer use than the loop.
The trigger cannot lie on a relation that such a loop leaves out: PostgreSQL 15 refused it on a view and on a foreign table. A temporary table is in `pg_tables` too, and made `PREPARE TRANSACTION` fail.
By reasoning only: to give up the look would let rows of a closed schema out again, and to have a schema's rename wait for open creations would hold its locks without limit.

**Test.** `ColumnGrantsIT.aNewTableLetsALoopTruncateEveryTable` is expected to fail.
