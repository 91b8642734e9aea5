# An upgrade just after a `TRUNCATE` left a `debezium` table's old rows downstream

**Found by** an outside tester of upgrades.

**Seen.** 0.4.0 was stopped after a `TRUNCATE` and before the table's next start. 0.5.0 repaired the table, deleted nothing, and marked its records `exact`. A second repair mended it, unless the nodes were killed first.

**Cause.** 0.4.0 leaves such a lane `pending`. The replay [began a repair at once](truncated-table-never-went-live.md), with the same generation.
The planner took the last report of 0.4.0 for that repair's, as it compared no states. That report had no `frozen`, which passed for nothing to subtract.

**Fix.** In journal from before 0.5.0, the lane waits for a start. The planner waits until each lane reports `frozen`, or a fresh copy.

**Cost.** A `TRUNCATE` that 0.4.0 has journaled has its table wait for open transactions, as in 0.4.0.

**Test.** `ConsumerFactsTest.aTruncateWaitsForAStartInTheJournalOfAnEarlierRelease` and `GenerationTest.aReportThatDoesNotSayWhatToSubtractIsWaitedOut`.
