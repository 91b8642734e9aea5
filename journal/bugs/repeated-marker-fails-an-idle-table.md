# A repeated marker failed an idle table

**Found by** an independent tester (a model).

**Seen.** A broker was restarted cleanly during a commit. The table's records then expired, and at the node's next restart it failed as if Kafka had lost some.

**Cause.** The next coordinator sent the marker again. After an election, an expired offset that no owner has seen counts as a filled hole.

**Fix.** `IdleWatch` has a running owner look at its idle partitions every three seconds, and save what it has seen. So an election no longer stands against a partition until its next write, and a real loss in an idle partition shows within seconds.
Excusing every offset that no intent precedes was turned down, as Kafka can lose the intent too. The false stop remains if the owner ends within seconds of the marker or election, and no node runs until the records have expired.

**Cost.** Each look asks for metadata and ends, on a thread of its own, so that an idle partition with no leader holds up no commit. It reads only partitions that may have had an election.

**Test.** `RefilledHoleTest`, the cases with a running owner.
