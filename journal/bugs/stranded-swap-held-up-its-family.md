# A swap that had lost its first lane held up its family for ever

**Found by** the simulator (family seed 17947, on the way to this commit).

**Seen.** A kept `debezium` partition with two lanes was replacing its rows when the first lane's shard started blank. A sibling then left. Neither came to an end.

**Cause.** The sibling's deletes waited for the second lane's swap. No lane planned that any more, and the start that would have cut it off waited for the deletes.

**Fix.** A leaf with a debt passes the barrier also if its other lanes are replacing their rows.

**Cost.** None.

**Test.** `FamilyBarrierTest.norIfItsOtherLaneIsInTheMiddleOfASwap`
