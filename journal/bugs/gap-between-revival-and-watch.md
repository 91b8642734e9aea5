# A gap could part a forgotten table's revival from its watch

**Found by** a sweep of the simulator over 300,000 seeds, in one of them.

**Seen.** A table was dropped and forgotten, and a new one took its name. Its lane then reported a `seq` of 0, below that of the dropped table.

**Cause.** The coordinator logged the `Revive` mark, which gives the lane its `seq`s back, and the `Watch` mark, which makes the lane, in two transactions. A gap ended between them, so the merger saw only the second.

**Fix.** Both go in one transaction. The other marks that the coordinator decides on already shared one with their revivals.

**Cost.** None.

**Test.** `TableReconcilerTest.noGapCanEndBetweenAForgottenTablesRevivalAndItsWatch`. The seed still fails, but for [another cause](failover-undoes-a-forgotten-drop.md).
