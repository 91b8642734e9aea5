# In a shared topic, `seq` can still fall below an unreported jump (open)

**Found by** the developer of [the fix for a table's own topic](jump-below-an-unreported-jump.md).

**Seen** in a scripted test. Checkpoints are lost twice with no report between, and the second jump goes by a slower clock than the first. It lands below it.

**Cause.** A salvage reads only the last record of each partition, which in a shared topic speaks for one table.

**Tried.** Nothing. The salvage would have to read the partition back to the last report.

**Test.** `OpenBugsOfLossesTest.seqRisesInASharedTopicThoughCheckpointsAreLostTwice`.
