# A restore empties tables that have only just been left out or kept

**Found by** an outside tester of the operator's tools. **Still open.**

**Seen.** A table was excluded, or got `on_drop = "keep"` and was dropped, in the stop for `pg_upgrade` or after the backup to which Kafka was restored. It got a `truncate` and no copy.
With the restore of Kafka, so did a table that always had `"keep"`, was empty at the backup, and was filled and dropped since.

**Cause.** `LaneRestarter.heal` truncates before the coordinator's first mark. `KeptRows.outlastALoss` goes by the settings, state and count of rows in the checkpoint.

**Attempt.** Every lane with rows, and every kept one, put off its `truncate` until its next start. The three tests below then passed, but nine others failed: seven in `OtherHistoryTest`, and one each in `RecoveryTest` and `UnannouncedRewriteTest`.
Some may only expect the `truncate` sooner. But one that is put off has no jump in `seq` after a restore of the source, and a lane that keeps its rows through a loss needs a report at every commit to count them.
Both would have to be solved for all tables, so the attempt was undone.

**Test.** `KeptRowsTest.aTableThatIsLeftOutInTheStopForARestoreKeepsItsRows`, `soDoesOneWhoseRetirementKafkaLoses` and `aKeptTableWhoseRowsKafkaLosesGetsNoTruncate`, all marked as known issues.
