# `upgrade` overwrote what an old node had committed

**Found by** an independent tester (a model).

**Seen.** A paused node of 0.5.0 ran for a moment while `upgrade` read a large topic. The command exited 0, and the new nodes stopped those shards, as their checkpoints were older than their records.

**Cause.** The command stored what it had read at its start. A run that another had overtaken could do the same.

**Fix.** It compares the catalog, the checkpoints and the journal's end again, both before and after its first write, which shuts old nodes out. Each shard's checkpoint is compared once more under the transaction that replaces it.

**Cost.** The journal is read twice more.

**Test.** `UpgradeIT.whatAnOldNodeWritesMeanwhileIsNotOverwritten` and `aRunThatAnotherOvertakesUndoesNothing`.
