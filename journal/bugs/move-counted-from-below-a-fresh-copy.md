# A move could count from below the jump of a fresh copy

**Found by** reading.

**Seen.** Only in a scripted test. A table began to move in the moment of a `resnapshot --fresh` whose `seq` jumps. Its new lanes counted from below the old ones.

**Cause.** The command asked the catalog whether a move had begun, and the move went by the reports. Each could miss the other.

**Fix.** The command first writes its base into the table's record, and a move counts from above that. A write stands only if it follows the version before, so one of the two sees the other.
We did not base every move on the clock. Two moves on either side of a restore of Kafka could then get the same base.

**Cost.** A field in the catalog, and a write to it for each table whose `seq` jumps.

**Test.** `MovePlannerTest.aMoveCountsFromAboveAJumpThatNoLaneHasReportedYet`
