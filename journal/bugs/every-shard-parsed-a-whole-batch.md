# With 128 shards, a backlog ended a node of 256 MB at every start

**Found by** an independent tester (a model).

**Seen.** The mergers waited for 20 s while each shard's table got 40,000 short rows. The node then died 5 to 8 s after each start, with 927,000 parsed rows in its heap.

**Cause.** A shard's share of the heap for the journal was 85 KB. But a batch had up to 512 KiB, and was parsed whole into objects of several times its size.

**Fix.** A parsed batch keeps its bytes and where each row begins, and makes a row's objects as it is merged. The relay also cuts batches smaller where all shards' together would pass a sixteenth of its heap. That bounds its own builders too.

A permit for each open batch was turned down. A shard learns that it needs one only when it has the batch, and one that waits for Kafka would hold up the others' live changes.

**Cost.** A row's few numbers are read twice. With under 8 MB of heap for each shard, a large transaction has more batches, of down to 64 KiB.
A small node still holds a whole batch of a larger relay in each shard, which is 64 MB for 128.

**Test.** `MergerMemoryTest.aParsedBatchOfShortRowsTakesLittleMoreThanItsBytes`.

## More that each shard had for itself

These were found by reading, and no node was seen to die of them.

| what | fix | test |
|---|---|---|
| `RollCalls` kept up to 20,000 commits as objects, which is 90 MB in 128 shards. | It keeps the same commits packed. | `MergerMemoryTest.theCommitsOfAnOutageTakeLittleRoomInEachOfManyShards` |
| The relay looked up the pages of all shards' open batches in one query. | It asks after 16,384 entries at the latest. | `RouterTest` |
| A successor held 2 MiB of a torn commit's records as it wrote them again. | It takes [the portions of parking](parking-opened-a-whole-turn.md). | None of its own |
