# A new epoch deleted the kept rows of a partition that had just been detached

**Found by** the simulator.

**Seen.** A kept partition was detached. Its old lanes retired with their rows and were forgotten, and the catalog was lost just then. After `new-epoch` those rows were deleted, and nobody was asked.

**Cause.** The coordinator ends a move on record only once the reports lack the old lanes. `Debts` gave a debt to each lane of a recorded move that no report had, as for one whose reports are lost.

**Fix.** Such a lane owes nothing if its last report in `schemas` says that it has retired, unless a question about it is open. That is how it would be a moment later.

**Cost.** None.

**Test.** `ForgottenLanesTest.oneThatHasRetiredWithItsRowsOwesNothing`, which failed without the fix.
