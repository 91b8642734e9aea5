# The first fresh copy after a topic's deletion failed

**Found by** an independent tester (a model), once. It then repeated at the first try, in `json` and in `debezium`.

**Seen.** An idle table's topic was deleted. `resnapshot --fresh` exited 0, and the table then failed and asked for that same command.

**Cause.** The merger found the loss only at the copy's first record. A lane that has lost records needs a mark from after the loss, as the base of an earlier one may have been used.

**Fix.** Where a lane's partition has no record, the command waits for the copy's first, and asks again if the table has failed instead.
A merger also notices an idle table's topic that was made again, as a `debezium` copy may begin with no record.

**Turned down.** Having the command compare the topic's id with the catalog's. The coordinator records the new id of an empty topic within seconds.

**Cost.** The command reads a record of each lane, and waits up to 30 s if a partition is empty and its table cannot start.

**Left.** If no node runs, the command says so and exits 1, and must be run again once the table has failed.

**Test.** `EmptyingIT.oneFreshCopyCuresADeletedTopicThatNoNodeHasMissed` and `RefilledHoleTest.aRunningOwnerEndsWhenItsTopicIsMadeAgain`.
