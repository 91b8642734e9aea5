# A backup of a column that was only suspected of being an excluded one leaked

**Found by** an outside tester of the fix in [column-renamed-between-two-histories.md](column-renamed-between-two-histories.md).

**Seen.** An excluded column was renamed aside while the source was replaced, and its table rightly failed. A backup with that column went live and emitted it.

**Cause.** [A column's other names](backup-of-a-retired-secret-leaked.md) held copies back only if they were certain.

**Fix.** A suspect's name counts too, for every name that its table lists, and until the suspect has been listed. A new table with such a column fails, if it has no section or lists one of those names.
It does not go live without the column, as the suspicion may be wrong.
After a restore, the originals are looked at before a backup starts, whichever the coordinator comes to first. A record with a suspect outlasts its table.

**Turned down.** Sparing a table that had the column at the coordinator's last look. The first look at a backup can come before the suspicion.

**Cost.** While a suspect is unsettled, an unrelated table that lists the same name and has a column of the suspect's name fails when it starts, as each does after the restore. It needs the same remedy.

**Test.** `MovingExclusionsIT.aColumnThatIsRenamedAsideWhileTheSourceIsReplacedFailsEachBackupOfItsTable`, `ExclusionReviewTest.itsNameHoldsABackupBackThoughItsOwnTableHasYetToBeLookedAt`, `WithholdingsTest.oneWithASuspectLeavesItToo`.
