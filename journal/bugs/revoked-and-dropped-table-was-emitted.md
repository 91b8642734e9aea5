# Rows come out of a table that is revoked and dropped in one transaction (open)

**Found by** an outside tester of the fixes. 0.4.0 heeded no `REVOKE` at all.

**Seen.** A transaction revoked `SELECT` on a captured table from Tidemark's role, wrote rows and dropped the table. The rows reached Kafka. A revoked column that was then dropped did the same.

**Cause.** Grants are [judged at the commit](revoked-column-stays-in-the-output.md), when nothing is left to judge.

**Tried and undone.** A `REVOKE` also described its tables at once, and a later `GRANT` in that transaction described them again. That held the rows back,
but it made a [common migration hold writers up](regranting-held-writers-up.md).

**Turned down.** Describing at a `REVOKE` alone. A migration that resets its grants and then drops a table or a column would lose events, though the role never lacked a right.

**Test.** `ColumnGrantsIT.soDoesOneThatIsRevokedAndDroppedInOneTransaction`, marked as a known issue. `aRightThatIsBackByThenCostsNoEvent` has what a fix must keep.
