# Harmless DDL had a table copied again if a column had once been added with a default

**Found by** an outside tester of PostgreSQL (`ATTACH`, `INHERIT`), and an outside check of field reports (any command, after 2^31 transactions).

**Seen.** A truncate, a gap and a copy.

**Cause.** A column counted as new if `age(xmin)` of its catalog row was not positive. Those commands write every column's row, and a frozen row's age turns negative after 2^31 transactions.

**Fix.** A row is the transaction's own only if its writer is still in progress. A column is new only if it also lies past the number of columns that the command's own snapshot shows, which is the
catalog before the command. That ends the needless copies after `ALTER COLUMN` and `DROP DEFAULT` on the last column too.

**Cost.** The trigger's function must stay `STABLE`, or it would not have that snapshot. The test runs commands from a block, a procedure and a function to guard that.

**Test.** `NeedlessCopiesIT`: `onlyANewColumnWithADefaultOrANewNameCounts`, `catalogRowsFromBillionsOfTransactionsAgoAreNotTakenForNew`.
