# A new node exited while a new epoch was begun

**Found by** the full test run, once, in `LeftRowsInNewEpochsIT`.

**Seen.** A node that had started with a lost catalog exited eight seconds later, with PostgreSQL's "idle-session timeout".

**Cause.** A first coordinator exits if the source fails it three times in a row, as it was then started wrongly. Failures of Kafka counted towards the three.
The guard had failed on the lost catalog, and its next session then sat idle for over 2 s. With the catalog lost, nothing showed that the pipeline had read from that address before.

**Fix.** Only failures of one kind in a row count.

**Test.** `WorkerTest.oneFailureOfTheSourceAfterSomeOfKafkaCountsAsTheFirstOfItsKind` checks the new count, so it could not be run without the fix. The race itself was not reproduced.
