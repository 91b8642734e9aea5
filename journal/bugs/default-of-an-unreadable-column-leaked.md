# The default of a column that the role may not read was emitted

**Found by** an independent tester (a model), on real processes.

**Seen.** The role had grants on single columns. A migration added a column with a default, and did not grant it. The table failed, but first emitted an `alter` with the value.

**Cause.** A transaction's changes to such a table are refused at its commit. Its definitions were not, and since tables evolve, a definition carries the value that a new column has in every older row.

**Fix.** Where the changes are refused, the definitions lose those values. A later grant then brings a repair.

**Turned down.** Going by the grants at the `ALTER TABLE`. The usual migration grants the column just after it, and would have cost a repair.

**Test.** `ColumnGrantsIT.theDefaultOfANewColumnIsToldOnlyIfThatIsGrantedAtTheCommit`.
