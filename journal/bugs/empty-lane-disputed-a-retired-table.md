# An empty lane made a retired table ask, and the answer missed a lane

**Found by** the simulator (seed 2187 of a commit just after 2e519acf).

**Seen.** A kept `json` table with three lanes was dropped while one shard was halted, and retired with its rows. After the loss of another shard, that one's lane asked whether its rows stay.
`--delete-rows` then emptied it, but not the lane that the first loss had ended, which has no capture to write a `truncate` with.

**Cause.** The third lane had no rows, and its last record was a `truncate`. `Doubts.disputedAmong` took that for an emptying at the table's end.

**Fix.** If all lanes have retired and the source is the same, a lane counts as emptied only if it has not retired as kept, which its `debut` shows.

**Cost.** None.

**Test.** `DebtsTest.aRetiredTableIsDisputedOnlyIfALaneWasEmptiedAtItsEnd`.
