# With 256 shards, a node of 256 MB ran out of memory after each start

**Found by** an outside tester of stress.

**Seen.** The node died within a minute, again and again, though all tables were empty.

**Cause.** Each shard has three Kafka clients, and each keeps the metadata of all shards' partitions. That is about 2 kB for each pair of shards.

**Fix.** A node refuses to start with under 8 KiB of heap for each pair, and says how much it needs. It does so before it makes any topic, so `shards` can still be lowered.

**Cost.** A node that never held all shards, and so got by on less, now needs the larger heap too.

**Test.** `ResourcesIT`.

## With 128 shards, which it accepts

**Seen.** A lone node of 256 MB copied four tables of 128 partitions each, and died after two minutes. With 128 tables of one partition each it lived. Of 187 MB, 48 were the metadata of Tidemark's own clients, 39 output, and 6 bundles of staged chunks.

**Cause.** Each shard had fixed amounts beside its budget: over two batches of output, journal fetches of 1 MiB, the chunk in hand, and its last bundle for good.

**Fix.** Each of those is now a share of the heap for all shards together. A client that asks about at most four partitions of a topic with over 16 keeps only those. It remembers their number, so that no other seems to be missing.

**Cost.** Batches shrink once a node has over 15 shards, unless it has 128 MB for each. A merger can wait for other shards' chunks, and its live changes with it. [Some growth remains.](../buffers.md#still-grow)

**Test.** `ResourcesIT.aLoneNodeCopiesWithAllOf128ShardsAtOnce`, which is a long one, `MetadataCacheTest` and `PrefetcherTest`.
