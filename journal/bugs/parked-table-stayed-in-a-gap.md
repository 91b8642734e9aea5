# A parked table stayed in a gap until its topic was mended

**Found by** an independent tester (a model).

**Seen.** A table had parked records when the slot was dropped. Its later inserts got no events, though the new slot had them all.

**Cause.** Only a start ends a gap. A parked lane is shown as failed, so the coordinator left it alone.

**Fix.** Its report says whether it awaits a start, and then it gets one, even if its topic is denied. Its changes go to `early` until the repair, which still waits for the topic.
A parked table that loses no event is left alone as before. So is one whose report is of an earlier release, until its next.

**Turned down.** The mark of a new table, which needs no topic. It ends a gap without the wait for open transactions, and carries no basis.

**Cost.** None.

**Test.** `RefusalsTest.aParkedTableIsStartedAfterAGapThoughItsTopicIsDenied`.
