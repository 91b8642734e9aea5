# The 34th open transaction's new table lost its events

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** 34 sessions each made a table and filled it. The last one's insert had no event.

**Cause.** From PostgreSQL 15 on, `ALTER PUBLICATION` locks the publication until the commit, and there are 33.

**Fix.** If all are busy, a superuser's trigger writes the three catalog rows itself, as version 14 does without that lock.

**Still open.** An administrator who is no superuser has only the command. More spares would move the limit, and not end it.

**Test.** `UnlockedArrivalsIT`: `anyNumberOfOpenTransactionsMayMakeTables`, `anyNumberOfOpenTransactionsMayMakeFillAndDropTables` and `theLastSpareStaysEmptyWhileAnotherIsFree`. The first one's namesake in `PlainAdministratorIT` is marked.
