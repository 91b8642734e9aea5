# A bulk write to a parked table ended every node, at every start

**Found by** an independent tester (a model).

**Seen.** A topic refused one record, and 600,000 short rows of that table were then updated. A node of 256 MB died within ten seconds of each start. One of 4 GB died on 6 million.

**Cause.** A sender counts batches by their compressed size. For a partition with parked records it opened all of a turn's batches at once, into objects of about 1 KB a record. It had given their room back before that, so the merger filled a larger turn meanwhile.

**Fix.** `LeftOutBatches` opens half a batch's worth of records at a time, and the sender holds each batch until then. Parked records are read back in portions of the same size, where each shard took 4 MiB whatever the heap. A successor that leaves out records which are stored already filters them as it encodes the batch again.

**Cost.** Parking and draining take a round trip for each portion. That is 4 MiB on a heap of 2 GB, and 512 KiB on one of 256 MB.

**Tests.** `ResourcesIT.aBulkWriteToAParkedTableFitsASmallHeap` and `LeftOutBatchesTest`. The simulator routes long turns in two portions.
