# A table that gave way to a new publication was locked until the commit

**Found by** an earlier round's tests, as a known issue.

**Seen.** Writers waited behind an open `CREATE PUBLICATION` with a column list, and a mere reader made that command fail.

**Cause.** The trigger took the full identity back by `ALTER TABLE`.

**Fix.** A superuser's trigger writes the catalog's fields itself, as [for a new table](trigger-locks-blocked-writers.md). A writer that has yet to notice only logs more than it must.

**Still open.** An administrator who is no superuser has only `ALTER TABLE`, and its lock.

**Test.** `OtherPublicationsIT.writersGoOnWhileAClashIsUncommitted` and `writersGoOnWhileAClashWhoseColumnsLackThePrimaryKeyIsUncommitted`. `PlainAdministratorIT.anUncommittedClashHoldsNoWriterUp` is expected to fail.
