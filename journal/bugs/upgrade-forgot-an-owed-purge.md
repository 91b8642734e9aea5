# An upgrade recorded no purge for an excluded column that had been dropped

**Found by** an independent tester (a model).

**Seen.** Under 0.5.0 a captured column was excluded, dropped and taken off the list. After the upgrade, `purge` said that no record holds an excluded column, and all its values stayed.

**Cause.** `upgrade` owed a purge only to a gate that denies a column, and a dropped one denies nothing.

**Fix.** A dropped one counts too. A pipeline that 0.6.0 has upgraded already has such a gate, so `purge` also asks `schemas` whether records are left that have a withheld and dropped column.

**Cost.** In that second case no position is on record, so the table's records in `early` go up to the present.

**Test.** `GatesFromExclusionsTest.aPurgeIsOwedForAColumnThatALaterReleaseWithheldUntilItsDrop`, `PurgeOfRemainsIT.aDroppedColumnIsPurgedThoughAnUpgradeRecordedNoDebtForIt`.
