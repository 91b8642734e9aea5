# A parked table filled the spill disks, or kept other tables from being repaired

**Found by** two independent testers (models), each in 2 of 2 runs.

**Seen.** A table that was parked in mid-copy kept its windows open, so all its later changes were spilled until every disk was full and its shard stopped.
And a table whose second lane was parked took its shard's one scan after a gap, could not begin, and kept sound tables at 0%.

**Cause.** The shard hid a parked table from its planner, which is also what closes windows. It did so only for records parked in that same shard.

**Fix.** The planner sees every table, and has one test of whether it may be read: `TablePlan.readable`. A table that is parked here, or has a failed lane elsewhere, is treated as a paused one is. It gives up its tasks, its windows and its turn.

| turned down | why |
|---|---|
| Give the scan only to a repair whose lanes have all reported their start | A table with one lane reports sooner, so a large one would take the turn from a small table with several, for hours. |

**Cost.** A scan that was under way or finished is read again once the topic is mended.

**Tests.** `CopyingTest.aParkedTableGivesUpItsWindowsAndRunsUntilItsTopicIsMended` and `aTableWithAFailedLaneInAnotherShardLeavesTheScanToOthers`.
The test that a parked table keeps its runs is unchanged but for its name, which now says what it does: it hides a table from the planner.
