# One damaged record in `schemas` stopped every table at the next new partition

**Found by** an outside tester of [the search for lost placements](catalog-went-back-with-its-receipts.md), which brought it in. No release has it.

**Seen.** One byte of an old batch in `schemas` was flipped on the broker's disk. After a restart, `CREATE TABLE ... PARTITION OF` ended all output, and the slot was no longer confirmed.

**Cause.** The search passed over a value that it could not decode, but Kafka's checksum fails earlier, in the fetch. So each try threw, and `schemas` is never trimmed.

**Fix.** The search passes over a batch that fails the checksum, and still reads its neighbours. A restore of the catalog still stops at damage.

**Cost.** Near a damaged batch the search fetches one batch at a time. It misses a lost placement that only a damaged record tells of.

**Test.** `CatalogGoesBackIT.theSearchPassesOverADamagedBatchAndMissesNothingAroundIt`.
