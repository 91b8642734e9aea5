# A move ended too soon after a loss, and its kept rows were deleted unasked

**Found by** the simulator (family seed 95521 of 2e519acf).

**Seen.** A kept `debezium` partition was detached, and its move was unfinished at a new epoch. Its rows in the root's topic were then deleted, with no question.
The oracle noticed only the needless question that followed.

**Cause.** There were two. The report that `new-epoch` writes lacks a lane that has only a debt. So the coordinator took the old lanes for gone, and the record forgot that their rows were to stay.
When the debt then showed, `Retirements.ofMove` saw no rows in its digest, and so skipped its check that a move is on record. But a debt can have rows that no report counts.

**Fix.** A move ends only once each old shard has merged a commit since it began blank. And a debt counts as having rows, so kept ones go only for a move on record. That also covers a coordinator that ends the move while `new-epoch` runs.

We did not add the debts to the blank report. A second loss would read them as last reports, which say less than the tombstones do.

**Cost.** After a loss, a move waits for one more heartbeat.

**Tests.** `MovesTest.aMoveDoesNotEndBeforeABlankShardHasReportedItsDebts` and `RetirementsTest.aDebtOfUncountedRowsAlsoGoesOnlyForAMoveOnRecord`.
