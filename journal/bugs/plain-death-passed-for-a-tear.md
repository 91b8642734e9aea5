# A node's death passed for a torn commit

**Found by** an independent tester (a model). No release has it.

**Seen.** A node was killed after its transaction had opened, and before the first write. If a table of the commit before was then denied, the whole shard waited.
If its records expired and the broker restarted, the table failed.

**Cause.** The fence aborts the empty transaction. In the checkpoints that marker directly follows the last commit's, which was [the sign of a tear](../torn-commits.md#a-tear-and-a-second-fault).

**Fix.** Once a commit's markers are replicated, its owner writes an empty intent, and opens no transaction before Kafka has that. So something always lies between the two markers.

**Turned down.** Asking the coordinator which partitions the aborted transaction had. It forgets that when the transaction times out, or a successor dies after its fence.

**Cost.** One small write after each commit that has output. It runs while the coordinator completes that commit, which is a replicated write too. It was not timed.

**Test.** `TornCommitIT.aDeathBeforeATransactionsFirstWriteWaitsForNoDenial` and `aDeathBeforeATransactionsFirstWriteLetsTheLastCommitExpire`.

**Wrong guess.** Seed 56106 of 4012d3a0 finished a commit that was not torn, and looked akin. There the simulator had restored Kafka but kept a manifest from after the backup, which real checkpoints cannot do.
