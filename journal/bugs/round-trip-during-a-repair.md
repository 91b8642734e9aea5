# A row that left a partition and returned during its repair was lost

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** A row moved to a sibling in the same `debezium` topic and back, unchanged, while its partition was being repaired. A sink that goes by key lost it.

**Cause.** The sibling emitted an insert and a delete. The repair found no difference, and only a repair with deletes ended with a [key check](late-deletes-removed-live-keys.md).

**Fix.** Every repair ends with the check, which finds the lane's own lost keys too. It waits for the shard's position, as the lane's `seq` says nothing of the sibling's delete.

**Cost.** Each repair of a keyed `debezium` table that may have siblings lists the source's tables, and if it has any, reads its Kafka partition twice more.

**Tests.** `SharedKeysIT.aRowThatLeavesAndReturnsDuringARepairSurvives`, `SharedKeysTest.soDoesOneThatFindsNoDifference`.
