# After a lost catalog, a returning partition was copied on top of its left rows

**Found by** an independent tester (a model), who checked a record of consumers against the promises.

**Seen.** Under `on_drop = "ignore"` a partition was detached and lost a row. Kafka lost the catalog, and the partition was attached again. It went live, and a sink kept the deleted row.

**Cause.** A move looked for left rows only if the table's record had an earlier placement in that topic. A rebuilt catalog has only the latest placement.

**Fix.** Every move to another topic goes by the last reports in `schemas`.

**Cost.** The coordinator reads `schemas` once in each look that has such a move.

**Test.** `LeftRowsInNewEpochsIT.aDetachedPartitionThatReturnsAfterALostCatalogStopsUntilItsLeftRowsAreDeleted`.
