# A `debezium` table that was dropped and then left out got no deletes

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes stopped, a table was dropped, renamed or truncated, and its name was taken out of `source.include`. A `json` table got its `truncate`. A `debezium` table kept all 100 rows.

**Cause.** The deletes that stand in for a `truncate` come later than the DDL. The mark that retires a table which is left out ended the lane, whatever it owed.

**Fix.** A lane that has seen such DDL before that mark deletes its rows first. It does not if it waits for an operator, or if the source was restored, as the DDL may then be another table's.
Journal from before 0.5.0 is replayed as it was. `status --wait-live`, which looked only at included names, now waits for those deletes.

**What the first attempt missed.** It passed over every failed lane. On real processes the truncated table left the publication before the mark came, and so its lane had failed, though only until a retry.

**Cost.** If a table is truncated and is left out before its repair ends, the rows that the repair has emitted since are deleted too.

**Test.** `KeptRowsTest.aTableThatIsLeftOutStillGetsTheDeletesThatItOwes`. `itOwesNoneForAKeptDrop` and `norForARenameThatFollowsItsRetirementOrARestore` have the rows that must stay.
`IncompleteOutputIT.waitLiveWaitsForTheDeletesOfADroppedTableThatHasSinceBeenLeftOut` has the wait.
