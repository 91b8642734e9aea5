# Rows came out of a table that was revoked and dropped in one transaction

**Found by** an outside tester of the fixes. 0.4.0 heeded no `REVOKE` at all.

**Seen.** A transaction revoked `SELECT` on a captured table from Tidemark's role, wrote rows and dropped the table. The rows reached Kafka. A revoked column that was then dropped did the same.

**Cause.** Grants were [judged at the commit](revoked-column-stays-in-the-output.md), when nothing was left to judge.

**Fix.** A `REVOKE` also describes its tables at once. The relay already refuses a table that drops a column which it last saw ungranted. So that a right which is given back counts, a later `GRANT` in that transaction describes them again.

**Cost.** Every `GRANT` fires a trigger, which does nothing unless its transaction has narrowed the role's rights. A table is refused without need, and has a gap, if `RESET ALL` comes between the `REVOKE` and the `GRANT`,
or if the right comes back through a membership and the table or column is then dropped.

**Test.** `ColumnGrantsIT.soDoesOneThatIsRevokedAndDroppedInOneTransaction`, and the two after it.
