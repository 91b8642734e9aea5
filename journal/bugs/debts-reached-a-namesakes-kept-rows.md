# A debt reached the kept rows of an earlier table of its name

**Found by** an independent tester (a model), and the simulator (seed 73451 of 4012d3a0).

**Seen.** A kept `debezium` table was dropped and made again, so its topic was the only copy of the old rows. Each of these deleted them, and `verify` passed:

- `resnapshot --fresh` gave up parked records, when the last report from before those was the old table's or was lost. An earlier fix for 0.7.0 had brought this.
- A new epoch came while the new table's own deletes were due.
- `--delete-rows` answered for the new table, which had retired before a restore.

**Cause.** Where a lane's own count could not say where its debt begins, it began at 1. `fresh_seq` is no floor, as a table's own fresh copy raises it too.

**Fix.** A lane records the `seq` at which its table's records begin, and reports it. No debt of a kept table reaches below that. The exception is an operator's word about a table that a restore has brought back, if its id does not show which one.

**Cost.** A field in the checkpoint, and one in the reports of such lanes. A lane of an earlier release takes its `fresh_seq`, or the start of a debt that it has.

**Tests.** `KeptNamesakeTest`, `DebtsTest.thatQuestionIsNotAboutTheRowsOfAnEarlierNamesake` and `norIsADebtWhoseReportHasNoCountOfItsOwn`.
