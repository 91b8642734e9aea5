# A backup that was held back leaks once the errors have been obeyed (open)

**Found by** an outside tester of the fix in [backup-of-a-suspect-leaked.md](backup-of-a-suspect-leaked.md).

**Seen.** An excluded column was renamed aside while the source was replaced, and backed up. The operator listed the new name, as the table's error asked.
The column was later dropped, and the next error asked for the name to be taken off the list. The backup then went live and emitted the values.

**Cause.** A listed column is recorded under its own name, so it is no longer a suspect or an alias. Listing a name and taking it off is also the documented way to let a harmless column in.

**Considered.** The column is gone when its name leaves the list, which tells the two cases apart. But a name that is held for that reason needs a new state in the record, and another way to be let in.
That was not built, so no attempt has failed yet.

**Test.** `ExclusionReviewTest.itStillDoesIfItLeftTheListOnlyBecauseItWasDropped`, marked as a known issue.
