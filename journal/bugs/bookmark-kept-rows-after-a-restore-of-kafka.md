# A bookmark kept rows that a restored Kafka had forgotten

**Found by** an independent tester (a model).

**Seen.** A table was made and a partition detached after Kafka's backup, and both were undone before the new epoch. At an exact cut the consumer still had the table's 100 rows, and the partition's twice.

**Cause.** Only records and reports take rows back, and the restored topics knew nothing of those lanes. The client had a rule for one such case, a table that returns with fewer lanes.

**Fix.** `ForgottenLanes` replaces that rule: any lane that the consumer has read, and that no report or last report names, gets a truncate. A table with no lane at all waits for a roll call that lacks it. A history would otherwise archive a table that is only about to be found again.
The mirror drops or keeps such a table like any other that is gone. It had taken it for one that it was no longer asked for, and left it under its root.

**Turned down.** Refusing the bookmark would cost every consumer its state after a restore. Looking only in an epoch's first round misses a bookmark that is saved within that round, and a table that is selected again later.

**Cost.** After the first epoch, each round compares the lanes with the reports. A history's `INCOMPLETE` for such a table has only the name for an identity.

**Test.** `RestoredKafkaTest`, of whose six cases five failed before, and `MirrorTablesIT.aPartitionThatARestoredKafkaHasForgottenLeavesItsRoot`, which failed too.
