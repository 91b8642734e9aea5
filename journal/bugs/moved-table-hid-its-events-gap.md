# A table that moved into another events topic brought no gap record

**Found by** two independent testers (models), on real processes with no fault.

**Seen.** After an `ATTACH PARTITION`, the parent's events topic lacked the partition's changes up to its move, and nothing said so.
The same happened if one edit of the config turned `events` on and raised `partitions`.

**Cause.** A lane announces a gap from 0 when its events topic changes. A moved table's lanes are new and have nothing to compare, and the coordinator told them of a gap only if the former lane had failed.

**Fix.** The default is turned round. A move begins with a gap from 0, unless the former first lane has reported the very same events topic. See [the rule](../one-rule-for-events.md).

**Cost.** A gap record at each move that changes the events topic.

**Test.** `MovesTest.aMoveBeginsWithAGapUnlessTheFormerLaneHadTheSameEventsTopic`. It replaces a test whose second case asserted the silence.
The simulator's oracle had added up all of a name's topics. `MovingEventsOracle` reads each alone, and without the fix it failed 14 of the seeds below 700.
