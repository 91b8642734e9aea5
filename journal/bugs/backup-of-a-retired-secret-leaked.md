# A backup that was held back went live once the original column was dropped

**Found by** an outside tester of the fixes to exclusions and grants.

**Seen.** An excluded column was renamed aside and saved in a backup table, which rightly failed. When the original was dropped or renamed again, the backup went live and emitted it.

**Cause.** [A column's other names](copy-emitted-a-renamed-secret.md) counted only while it had them.

**Fix.** Every name on a record holds back a new table that has no section, for as long as the first name is listed.

A developer then closed three more ways:
- A copy whose own list has the first name emitted the column. It now withholds every name on a record too.
- One migration renamed the column, saved it and dropped it, and the coordinator judged the backup before the relay had come that far. That leaked on real processes.
  A table that is not routed yet is now judged twice, and the second time after its shards have passed the first.
- Forgetting the dropped original took its names out of the catalog. The last record with such a name now stays.

**Cost.** An unrelated new table with a column of such a name fails until it has a section. If its list has the first name, it lacks that column until the name has been listed and taken off again.
With any exclusion in the config, a new table starts one round of marks later.

**Still open.** A name that came and went within a gap is in no log, so nothing holds its copy back. `LateRelayIT.aBackupIsHeldBackByANameThatOnlyALostLogHad` shows it.
No fix can go by the name: PostgreSQL overwrites it at the drop or the next rename, and keeps no record of where a table's rows came from. What is left is the same as after a plain drop beside an unrelated new table.
So the only remedy is to hold back every table with no section that appeared in a gap in which an excluded column changed. That is possible, but was not built. It needs a stored hold for each such table, set before the coordinator judges it.
Storing their columns' names as suspects instead would fail every later table that has an `id`.

**Test.** `ExclusionReviewTest.aNameThatTheColumnHasGivenUpStillHoldsABackupBack` and `soItIsWithheldFromACopyThatListsTheFirstName`, `LateRelayIT`, `WithholdingsTest`.
