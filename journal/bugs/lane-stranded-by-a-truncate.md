# A table with several lanes could stay `copying` for good

**Found by** the simulator, at 1 seed in 100,000.

**Seen.** After losses of output, a table's first lane was live and the other two were copying. A `TRUNCATE` came, and no chunk was ever read again.

**Cause.** The coordinator starts lanes again if their generations differ, but the `TRUNCATE` gave them all the same. Only the first lane plans reads.

**Fix.** It also does so if the first lane is live and another is not, once all shards have caught up.

**Cost.** One more look at the source when such a table's copy ends.

**Test.** `LaggingLaneTest.aLaneThatIsStillCopyingWhenThePlanningOneIsLiveStartsAgain`.
