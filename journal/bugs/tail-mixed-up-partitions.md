# `tail --follow` printed a table's partitions out of order

**Found by** an independent tester (a model).

**Seen.** With no fault, the records of a partitioned table came out of the log's order.

**Cause.** It waited for the slowest shard only among the lanes of one leaf.

**Fix.** It waits for the shards of all the leaves.

**Cost.** Those lines wait for the next report, which is up to 0.2 s.

**Test.** `TableTailIT.theLeavesOfATableWaitForTheirSlowestShard`.
