# The triggers misread DDL above READ COMMITTED

**Found by** an outside tester of PostgreSQL, in two forms.

**Seen.** After another session had touched the same catalog rows, a repeatable-read transaction's rewrite or renamed label went unannounced, which gave wrong `exact` rows.
A table that lost its replica identity stayed published, and its updates failed. In the other form a harmless `ADD COLUMN` made the trigger fail, and every table was copied again.

**Cause.** The triggers read the catalog through the transaction's snapshot, while DDL acts on the latest. They saw the old version of a row, or two versions.

**Fix.** They read under a new snapshot at every level (`latest.sql`). SQL has no way to ask for one, but a foreign key's cascade runs under one, and a cursor opened by a trigger of
the child table keeps it. The guesses that stood in for a present view are gone: the search of `pg_locks` for children, and the trial of every publication.

**Turned down.** Refusing such DDL with a serialization error breaks migrations that work without Tidemark, and cannot know of a column that was added since the snapshot.
Having the trigger run the query itself would let a member of `pg_write_all_data` run SQL as the administrator, so the cursor's query runs with the rights of whoever fetches.

**Cost.** Two more unlogged tables, and a few rows written and deleted in them for each such command. If their triggers are disabled, or `session_replication_role` is `replica` and the
administrator may not change it, DDL above READ COMMITTED is refused.

**Test.** `OverlappingDdlIT`: `anOlderSnapshotHidesNothingAndCostsNothing` and the four after it.
