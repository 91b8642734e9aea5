# A deposed leader could make a stored block seem lost

**Problem.** Found by reading. `KafkaRuns.block` believed any broker that lacked an offset. A leader that has been replaced still answers from its old copy, so a block of `_windows` could count as lost and fail its table.

**Fix.** Before a block counts as gone, the replicas are asked who leads, and it is read again. A block that is found costs nothing more.

**Test.** `MovedLeaderIT.aDeposedLeaderThatWakesDoesNotMakeABlockSeemLost`.
