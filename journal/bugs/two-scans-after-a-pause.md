# A copy could stand still for good after a pause

**Found by** the simulator, in one seed of 40,000.

**Seen.** A table was paused just as its scan had finished, and a smaller one of the shard began to scan. After `resume` neither moved, and both stayed `copying`.

**Cause.** A shard directs one scan, and chose the larger table again. The other scan's tasks kept every reader while they waited for pieces, so the larger table's folds never got one.

**Fix.** A table with scan tasks comes first, as folds need no direction. If two have such tasks, as after a change of planner, the smaller gives its scan up.

**Cost.** None.

**Test.** `CopyingTest.aScanThatBeganWhileALargerTableWasPausedGoesOnWhenThatResumes`.
