# A backup that was held back went live once the original column was dropped

**Found by** an outside tester of the fixes to exclusions and grants.

**Seen.** An excluded column was renamed aside and saved in a backup table, which rightly failed. When the original was dropped or renamed again, the backup went live and emitted it.

**Cause.** [A column's other names](copy-emitted-a-renamed-secret.md) counted only while it had them.

**Fix.** Every name on a record holds back a new table that has no section, for as long as the first name is listed.

**Cost.** An unrelated new table with a column of such a name fails until it has a section.

**Still open.** A copy whose own list has the first name is not held back, and emits the column. Withholding a former name from it would silently take a column from unrelated tables for good, so that was not tried.
By reading, a backup also passes if the coordinator judges it before the relay has read a migration that both renames and drops the column.

**Test.** `ExclusionReviewTest.aNameThatTheColumnHasGivenUpStillHoldsABackupBack`. `soItIsWithheldFromACopyThatListsTheFirstName` is expected to fail. The race has no test.
