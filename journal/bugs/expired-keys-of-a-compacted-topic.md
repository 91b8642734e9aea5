# A fresh copy overlooked keys that had expired from a compacted topic

**Seen.** `OwnedRows` took any missing first record of a compacted topic for compaction's work. Under `compact,delete` it may have expired, and its key then got no delete (`OwnedRowsTest.evenIfItIsCompacted`).

**Fix.** Compaction leaves a partition's start offset at zero, and a retention raises it. If it has risen and the copy's first record is gone, the table stops until `--fresh --emptied`. `RetentionIT` shows both sides on a real broker.

**Cost.** The stop is needless if all that expired had been replaced, or if `purge` raised the start and compaction then took the first record. The digest could tell those apart,
but a fresh copy is what one runs when the digest is in doubt. A repair does go by the digest, and does not stop.
