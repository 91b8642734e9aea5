# With 128 shards, a backlog ended a node of 256 MB at every start

**Found by** an independent tester (a model).

**Seen.** The mergers waited for 20 s while each shard's table got 40,000 short rows. The node then died 5 to 8 s after each start, with 927,000 parsed rows in its heap.

**Cause.** A shard's share of the heap for the journal was 85 KB. But a batch had up to 512 KiB, and was parsed whole into objects of several times its size.

**Fix.** A parsed batch keeps its bytes and where each row begins, and makes a row's objects as it is merged. The relay also cuts batches smaller where all shards' together would pass a sixteenth of its heap. That bounds its own builders too.

A permit for each open batch was turned down. A shard learns that it needs one only when it has the batch, and one that waits for Kafka would hold up the others' live changes.

**Cost.** A row's few numbers are read twice. With under 8 MB of heap for each shard, a large transaction has more batches, of down to 64 KiB.
A small node still holds a whole batch of a larger relay in each shard, which is 64 MB for 128.

**Test.** `MergerMemoryTest.aParsedBatchOfShortRowsTakesLittleMoreThanItsBytes`.
