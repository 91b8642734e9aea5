# Replacing an excluded column in one command loses events

**Fixed.** Found by an outside tester of exclusions.

**Seen.** With the node stopped, one `ALTER TABLE` dropped the excluded `pan` and added `token`, and `pan` was taken off the list. The changes after that command were an announced gap.

**Cause.** The new shape had one more column and one fewer omitted, which `Shape.reveals` took for a rename of the excluded column. So the lane stopped following.

**Fix.** `reveals` counts only the columns that the table had before the command. What the relay withholds is unchanged.

**Cost.** None.

**Tests.** `EditedExclusionsTest.aNewColumnIsNotTakenForAnExcludedOneThatItsCommandDrops` failed without the fix. `aRenameDoesNotBringAColumnIn` holds the guard. In the tester's script, that table now has every event.
