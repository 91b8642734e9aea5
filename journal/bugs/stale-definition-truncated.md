# Two harmless migrations that overlapped had a table copied again

**Found by** an outside tester of PostgreSQL.

**Seen.** `ADD VALUE` stayed open while another session added a column. At its commit the table got a truncate, a gap and a copy.

**Cause.** `ALTER TYPE` locks no table, so the definition that its trigger had logged was out of date by then, and looked like a dropped column.

**Fix.** A command on a type that changes no row describes the type's tables at the commit, from a deferred trigger (`deferred.sql`). Locking the tables instead would have queued their writers behind the second migration.
`ALTER SCHEMA` and `ALTER EXTENSION` wait for the commit too, except for the tables that they give a new name, which must come before the next rows. A schema's new owner is not announced at all.

**Still open.** A needless copy, never a wrong row, if the other migration commits between that trigger and the commit. That is a moment, unless the transaction is prepared or makes its constraints
immediate after the command. `OverlappingDdlIT.aNewLabelIsAnnouncedWithTheFinalColumnsThoughDeferredTriggersFireBeforeTheCommit` shows the definition that is out of date.

**Cost.** One more unlogged table.

**Test.** `OverlappingDdlIT.aNewLabelIsAnnouncedWithTheColumnsThatTheTableHasAtTheCommit` and `aCommandOnASchemaAnnouncesNoColumnsThatAreOutOfDate`.
