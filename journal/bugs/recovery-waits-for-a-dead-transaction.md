# A catalog's recovery waited for a dead merger's transaction

**Found by** `WentBackIT`, which failed once in a full run on a busy machine.

**Seen.** A node was killed, and `_catalog` and `progress` were deleted. The next node said for two minutes that it could not read `_checkpoints`, and the catalog stayed lost.

**Cause.** The node had died inside a commit. The recovery read the checkpoints to their end, and so waited for that transaction. Only a successor ends it before its 15 minutes are up, and no successor starts without the catalog.

The same mistake was in the upgrade: with `exclude_columns`, a node reads `schemas` before it takes any role, and waited for a transaction that a node of 0.4.0 had left open there.

**Fix.** Both read only up to the last stable offset. A table that the open transaction has started is still found by its mark, as the journal is trimmed only after a commit.

**Turned down.** Fencing the shard first. A fence looks for lost markers in all of the shard's topics, which only the catalog names.

**Cost.** One more request for each shard.

**Test.** `AbandonedTransactionIT` holds such a transaction open. Both of its cases failed without the fix.
