# A torn commit with two reports could pass for a loss in the client

**Found by** an independent tester (a model), by reading.

**Seen.** Only in a unit test: `MissingRecordsException` for records that the shard's next owner would write again.

**Cause.** Any later report counted as proof that the commit was finished, but one transaction can hold two.

**Fix.** A report counts only if a marker's offset lies between it and the one before.

**Cost.** None.

**Test.** `SeemingLossTest.aTornCommitIsNotAwaitedOnceItsShardHasReportedAgain`.
