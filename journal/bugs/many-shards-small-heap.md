# With 256 shards, a node of 256 MB ran out of memory after each start

**Found by** an outside tester of stress.

**Seen.** The node died within a minute, again and again, though all tables were empty.

**Cause.** Each shard has three Kafka clients, and each keeps the metadata of all shards' partitions. That is about 2 kB for each pair of shards.

**Fix.** A node refuses to start with under 8 KiB of heap for each pair, and says how much it needs. It does so before it makes any topic, so `shards` can still be lowered.
The growth itself remains. Dropping other shards' partitions from the metadata would remove it, but must not make a partition seem to be missing, on which the settling of transactions relies.

**Cost.** A node that never held all shards, and so got by on less, now needs the larger heap too.

**Test.** `ResourcesIT`.
