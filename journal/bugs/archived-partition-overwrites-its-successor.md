# An archived partition overwrote its successor's rows

**Found by** an outside tester of this release's fixes. No release had it.

**Seen.** The old partition was attached to an archive table. After a repair of the new one, a sink had the old values of all 99 rows, and `verify` passed.

**Cause.** The key check asked whether a table is attached to anything, and not whether it is attached to its own root.

**Fix.** A table whose first root is still there, and which now has another, restates nothing. If the first root is gone, it is taken for renamed.

**Cost.** None.

**Test.** `SharedKeysIT.anArchivedPartitionsRowsDoNotOverwriteItsSuccessors`.
