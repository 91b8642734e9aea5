# DDL that waited for a standby cost events and new copies

**Found by** an outside tester of the core.

**Seen.** A synchronous standby confirmed a migration 4 s late. After `ADD COLUMN` the table was truncated and copied twice, and 59 of 300 inserts had no event. A new partition was retired as dropped.
After a swap of names, 11 inserts came out in `early` under the other table's name.

**Cause.** Such a commit is in the log, and reaches the mergers, before any snapshot sees it. The coordinator took the catalog's older state for the newer one.

**Fix.** A lane reports the transaction that last made or altered its table. The coordinator neither starts nor refuses the table until it has looked at the catalog with a token that sees that transaction.
A retirement carries its token, and the merger makes that test.
An id that the source has not handed out comes from a former history, and is not waited for.

**Failed first.** The coordinator made the test for retirements too. A new table's lane may not be reported yet, so `InvisibleDdlIT` failed on a busy machine.

**Turned down.** Locking the table before describing it, which does nothing for a table that is not visible yet.

**Cost.** One more query for each look at the catalog, and a field in checkpoints and reports.

**Tests.** `InvisibleDdlIT`, `PatientReconcilerTest`, `ConsumerFactsTest.aListThatIsOlderThanATablesDdlRetiresNothing`.
