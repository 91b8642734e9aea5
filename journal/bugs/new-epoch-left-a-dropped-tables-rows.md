# A new epoch left the rows of a dropped table

**Found by** an independent tester (a model), with random power losses beside DDL.

**Seen.** A table was dropped, and its topic lost the truncate. Its shard stopped for another loss. After `new-epoch` the topic added up to all 100 rows, while the last report said that it had none.

**Cause.** A lane that had ended empty by its report got no debt. The takeover that would have found the hole never came that far.

**Fix.** `new-epoch` compares the last record of each such lane with its reported `seq` (`LostEndings`), and a lane that falls short owes all its rows again. The checkpoints were no use for that, as they can be lost or older than the drop.

**Left.** By reading, it misses a placement that its table has finished leaving, as after a detach under `{root}`, and a topic that has lost every record of the table.

**Cost.** A short read for each ended table that the catalog has not archived. A `debezium` table that falls short stops until its sinks are emptied, unless the command was told that they are.

**Test.** `PowerLossIT.aNewEpochEmptiesADroppedTableAgainIfItsTopicHasLostTheTruncate`.
