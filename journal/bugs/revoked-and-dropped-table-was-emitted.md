# Rows came out of a table that was revoked and dropped in one transaction

**Found by** an outside tester of the fixes. 0.4.0 heeded no `REVOKE` at all.

**Seen.** A transaction revoked `SELECT` on a captured table from Tidemark's role, wrote rows and dropped the table. The rows reached Kafka. A revoked column that was then dropped did the same.

**Cause.** Grants are [judged at the commit](revoked-column-stays-in-the-output.md), when nothing is left to judge.

**Fix.** The trigger on a drop runs under the command's own snapshot, which still shows the table and its lists of privileges. It logs the dropped columns that the role could not read,
and the relay refuses that transaction's changes of the table, unless those columns are excluded. This needs no further trigger, and looks only at what the command drops.

**Cost.** One more kind of signed message. On a saturated machine, with 800 partitions, dropping the parent or one of its columns took 17 to 35 ms longer, and dropping revoked partitions one by one 0.6 ms each.
A transaction that writes to a table and drops a column between a `REVOKE` and a `GRANT` gives that table a gap.

**Still open.** Above `READ COMMITTED` that snapshot is the transaction's first, so it misses a table that was published after it.
A newer snapshot would not help, as it shows the drop too. `announce_lost_grants` could leave out its test for publication at those levels, but would then log
the names and columns of every dropped table that the role may not read, and still miss a table that was made after the snapshot. That was not tried.

**Tried and undone.** A `REVOKE` also described its tables at once, and a later `GRANT` in that transaction described them again. That held the rows back,
but it made a [common migration hold writers up](regranting-held-writers-up.md).

**Turned down.** Describing at a `REVOKE` alone. A migration that resets its grants and then drops a table or a column would lose events, though the role never lacked a right.

**Test.** `ColumnGrantsIT.aColumnThatIsRevokedAndDroppedInOneTransactionNeedsAGrantToo` and `GrantedColumnsIT.aColumnThatIsRevokedAndDroppedTogetherHasAGap`. `aRightThatIsBackByThenCostsNoEvent` has what the fix must keep.
`ColumnGrantsIT.aRevokedAndDroppedColumnNeedsAGrantIfItsTableWasPublishedAfterThatTransactionsSnapshot` is marked, and shows what is open.
