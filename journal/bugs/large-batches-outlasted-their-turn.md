# Large updates of a table with eight partitions ended a node at every start

**Found by** an independent tester (a model).

**Seen.** Four rows of 31 MiB were updated while a node of 512 MB restarted. It ran out of memory 11 times in 85 s.

**Cause.** A new relay sends each change to all of a table's shards. A merger kept the last entry that it had merged, to explain a change of state, and a row is a view of its batch. So six shards each held 62 MiB while they waited for the `LargeRowLock`.
A small row kept its whole batch in the same way, for as long as it waited for Kafka.

**Fix.** The merger lets go of each entry, and small rows are copied out of a large batch.

The first guess was that a joined batch waited for the next step. Putting the join off changed nothing, and a heap dump showed the cause.

**Test.** `LargeRowsIT.aRestartedNodeCatchesUpWithLargeUpdatesInManyLanes`.
