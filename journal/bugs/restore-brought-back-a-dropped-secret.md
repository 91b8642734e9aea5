# A restore brought a dropped secret back into the output

**Found by** an independent tester (a model).

**Seen.** The pipeline's only excluded column was dropped, and taken off the list as `status` demands. After a restore of the source and `new-epoch`, all 100 values were emitted with no `allow`.

**Cause.** A dropped cell denies nothing, so the pipeline passed for one with no exclusions, and nobody looked at the last epoch's gate.

**Fix.** A column that an earlier epoch withheld counts as an exclusion, dropped or not. Within its own epoch it need not, as the table still has its gate.

**Cost.** After a new epoch, such a pipeline gives every table a gate, like one that lists a column.

**Test.** `LogGatesTest.theLastExcludedColumnStaysOutIfARestoreUndoesItsDrop`.
