# Tables were placed again after the catalog had lost its end

**Found by** an outside tester of brokers.

**Seen.** Two tables started again at `seq` 1 in other partitions, and their records added up to wrong rows.

**Cause.** Only an empty or trimmed log counted as lost. A shorter one looked like one that had never gone further.

**Fix.** Whoever appends to the catalog then writes a receipt to `_receipts`: the offset, a checksum and the epoch. A receipt whose record the true leader lacks is a loss, and the catalog is rebuilt as after any other.

**Turned down.** Comparing the placements with `progress` instead. That misses lost tombstones and lost notes of excluded columns.

If both partitions go back to the same moment, they agree. [Other topics](catalog-went-back-with-its-receipts.md) then show a lost placement, and [the source](lost-kafka-lost-the-exclusions.md) a lost epoch or withheld column.

**Cost.** One more topic, with one partition. Each look at the catalog takes three more small requests, and each change one more write.

**Test.** `CatalogGoesBackIT`, `CatalogReceiptsTest`.
