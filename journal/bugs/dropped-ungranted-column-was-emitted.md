# A column with no grant was emitted if its transaction also dropped it

**Found by** an outside tester of the fixes to exclusions and grants.

**Seen.** A migration added a working column, filled it from an excluded one and dropped it. Its values were in the output.

**Cause.** The relay judged grants by a table's last definition in the transaction, though the rows that it had read still held the column.

**Fix.** It remembers that such a column was dropped, and refuses the table at the commit, unless a list excludes the column.

**Cost.** Such a migration gets a gap, even if it granted the column in between, as grants are told only at the commit.

The same holds if it drops the whole table. Refusals then only take the changes' places, so that the drop stays the last word.

**Test.** `ColumnGrantsIT.aTransactionThatLeavesAColumnUngrantedRefusesItsTable` and `aColumnThatGoesWithItsTableNeedsAGrantToo`.
