# An archived partition overwrites its successor's rows (open)

**Found by** an outside tester of the latest fixes.

**Seen.** The old partition was attached to an archive table. After a repair of the new one, a sink had the old values of all 99 rows, and `verify` passed. 0.4.0 does not have this.

**Cause.** `KeyCheckJob` asks whether a table is attached to anything, and not whether it is attached to this root.

**Not tried yet.** Comparing the roots.

**Test.** `SharedKeysIT.anArchivedPartitionsRowsDoNotOverwriteItsSuccessors`, marked as a known issue.
