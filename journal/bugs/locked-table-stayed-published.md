# An excluded table that was locked stayed in the publication

**Found by** an outside tester of [the repeated release](failover-journaled-an-excluded-table.md).

**Seen.** A table was excluded while `CREATE INDEX CONCURRENTLY` ran on it. It was retired, but its new rows went on reaching `_journal`.

**Cause.** A release gave up on a locked table after two seconds, and did not say so.

**Fix.** It says so, and `ReleaseRepeater` tries again every five seconds.

**Cost.** While the lock lasts, each try holds up the coordinator's work on tables for one to three seconds, and the table's rows still reach the journal.

**Test.** `UndoneReleaseTest.aLockedTableIsReleasedOnceItIsFree` and `KeptRequestsIT.aReleaseThatMeetsALockSaysSo`.
