# A staging table deleted a partition's rows from a sink

**Found by** an independent tester (a model), who doubted that it was a limit.

**Seen.** A pattern gave `scans_load` the topic of the partitions of `scans`, which had none yet. One transaction made a partition, moved the rows and dropped `scans_load`. A sink that goes by key ended with 0 of 30,000 rows.

**Cause.** `FamilyBarrier` waited only for leaves, so the partition's copy raced the plain table's deletes.

**Fix.** It waits for every table that has rows in the topic and is to leave it: one that is gone, moves, or is shut out now that the topic has a leaf.

**Cost.** A new partition is `pending` until those deletes are out. Its events are in `early`.

**Test.** `FamilyBarrierTest.aNewLeafWaitsForAPlainTableThatIsToLeaveTheTopic`.
