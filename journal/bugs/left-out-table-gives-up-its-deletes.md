# A table that is left out gives up its failed deletes in silence

**Found by** an outside tester of the fix for [tables that are left out](left-out-table-got-no-deletes.md). **Still open.**

**Seen.** A `debezium` table whose oldest records were gone was dropped and excluded. Its deletes failed, and it was retired and forgotten. `status --wait-live` exited 0, even while it printed the table as `failed`.

**Cause,** as read in the code. `KeptRows.isLeftOutInOrder` and `LiveWait.mayOweDeletes` pass over failures that need an operator.

**No fix was tried,** as it was found too late to test one.

**Test.** `KeptRowsTest.aLeftOutTableIsNotRetiredInSilenceIfItsDeletesFail`, marked as a known issue. It has the retirement, and not the wait.
