# Two brokers that were replaced in turn lost a chunk

**Found by** an independent tester (a model).

**Seen.** The node was killed during a first copy. Two of three brokers then got empty disks, each once Kafka was in sync again. Tables failed until `resnapshot --fresh`.
The manual also admitted that a shard waits while the two brokers with its chunk are away, though they are a minority of five.

**Cause.** A reader wrote [two copies](../staging.md) of each chunk to partitions with one replica, and nothing made a lost copy again.

**Fix.** `copy.always_replicate` is on by default, so a chunk is as safe as the journal that names it.

**Turned down.**
- Reading the chunk again. A successor sees elections, no chunk and no commit of it. It sees the same [after a power loss](lost-chunk-after-a-power-loss.md) that took a commit which consumers had read, and then gives their `seq`s to other rows.
- Making lost copies again. The loss takes a time in which no node runs.
- A fresh copy with no operator. It still costs a gap, and a keyless `debezium` table must have its sinks emptied.

**Cost.** Speed, with three brokers or more. When the two ways were [last compared](../staging.md), 30 million rows were out after 80 and 143 s instead of 53 and 60. It was not timed again.

**Test.** `ConfigTest` has the default, and `ChunkCopiesIT` shows what the other setting can lose.
