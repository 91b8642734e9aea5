# A backup that was held back leaked once the errors had been obeyed

**Found by** an outside tester of the fix in [backup-of-a-suspect-leaked.md](backup-of-a-suspect-leaked.md).

**Seen.** An excluded column was renamed aside while the source was replaced, and backed up. The operator listed the new name, as the table's error asked.
The column was later dropped, and the next error asked for the name to be taken off the list. The backup then went live and emitted the values.

**Cause.** A listed column is recorded under its own name, so it is no longer a suspect or an alias. Listing a name and taking it off is also the documented way to let a harmless column in.

**Fix.** The entry remembers what it was before it was listed, as its `origin`. Letting the column in clears that. If the column is dropped or renamed first, the name is again a suspect or an alias for other tables.

**Cost.** One optional field in the catalog's record. A harmless column that is listed on suspicion, and goes before it is let in, holds back new tables with its name until they have a section.

**Test.** `ExclusionReviewTest.itStillDoesIfItLeftTheListOnlyBecauseItWasDropped`, and the two after it.
