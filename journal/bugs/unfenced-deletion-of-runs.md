# An unfenced deletion took a kept table's stored copy

**Found by** an independent tester (a model), in two ways, each in 2 of 2 runs.

**Seen.** A kept table was being replaced from its stored copy, and was dropped. A node that woke from a freeze left its topic with 0 of 400,000 rows. A parked record left it with about 31,000 of 200,000.

**Cause.** A planner that saw no scan deleted its shard's partitions of `_runs` up to their present end, and so did a reader that began a scan. Nothing fenced either request, and the planner is not shown parked tables.

**Fix.** Only `RunSweeper` deletes runs. It reads the partitions' ends, notes the open windows, and trims to those offsets after a commit in which all of them are closed. It goes by the merger's windows, and not by what is planned.
A scan gets no piece until a committed state has its window. Without that, a successor that lags could take the runs of a scan whose marks it has yet to merge.
On a lone broker `_runs` is now flushed like the other topics. A power loss was not tried.

| turned down | why |
|---|---|
| Trim by the addresses in the `Scanned` mark, as staging is trimmed | They name only the indexes, and a scan that is given up has no such mark. |
| Keep all runs while any kept table awaits its copy | A new epoch would then store a shard's tables all at once. |

**The other deletions** were read too. The journal, staging, chunks, windows, checkpoints, progress and parked records are trimmed to explicit offsets, after a commit.
`ProducerFencer` empties a shard's checkpoints with no fence, which is meant to halt it. `TopicAdopter` replaces a topic by its id, and only one with no record and none of Tidemark's settings.

**Cost.** A scan holds its snapshot for one more commit before it reads, and starts over if the merger lags by more than its patience, which doubles. That [did not work at first](repairs-stood-still-after-a-broker-crash.md). Scans on a lone broker wait for the disk. Neither was timed.

**Tests.** `CopyingTest.anOwnerThatWakesAfterItsSuccessorsScanDeletesNoRun`, `aTableThatThePlannerIsNotShownKeepsItsRunsWhileAnotherIsScanned` and `aScanStoresNothingUntilItsWindowIsCommitted`.
