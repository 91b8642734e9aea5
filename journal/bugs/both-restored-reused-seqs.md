# With the source and Kafka both restored, seqs were used again (partly open)

**Found by** an outside tester of the operator's tools.

**Seen.** The source came back from an older backup than Kafka. The restore's `truncate` took a `seq` that an insert had had, so BillingMirror dropped it and the copy as resends, and called 14 of 21 rows exact.

**Cause.** [Only the source can show](restored-kafka-reused-seqs.md) that Kafka went back, and it had gone back further.

**Fix.** `seq` jumps in the table's topic at a restore's `truncate`.

**Failed attempt.** Jumping also where the `truncate` is put off. Such a lane tells a loss from a restore by whether it owes a jump, so a kept table was then emptied for a rename that may have been another's.

**Another.** Jumping in `early` too. An outside tester of the fixes saw 0.4.0's client report lost events after a plain restore.

**Still open.** The `seq`s of `early`; those lanes, which are of tables that are kept, excluded, to stop or failed; forgotten tables; and `debezium` tables, whose `seq` can jump only at a fresh copy. The runbook has consumers start afresh after a restore of Kafka.

**Cost.** A plain restore of the source jumps too, so the simulator's oracle allows each lane one jump for each new history.

**Test.** `OtherHistoryTest.soDoesARestoredSourceWhichCannotShowWhetherKafkaWentBackToo`. The test after it is expected to fail.
