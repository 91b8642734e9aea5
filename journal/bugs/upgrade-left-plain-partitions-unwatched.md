# After an upgrade from plain batches, an idle partition's loss went unseen

**Found by** a developer (a model), by reading.

**Seen** in a test on 0.4.0's saved topics. Partitions lost their records after the upgrade, and the takeover found no hole.

**Cause.** The upgrade saved no offsets for such a shard, as a takeover expects a commit's marker before each. But it passes over a plain batch there too.

**Fix.** The upgrade saves each end that the takeover's own scan accepts, and for the partitions that it writes to, the end after its marker.
So if Kafka tears that commit, a table with aborted records fails instead of lacking them. If the checkpoints' part is aborted, the next run takes the rest for tails. Those two were read, and not run.

**Cost.** One more read of each partition's last batch.

**Still open.** A partition that ends in an abort is watched only from its next write. So is each idle one of 0.3.0 or earlier, whose commits name none.

**Test.** `UpgradeIT.aPartitionOfPlainBatchesIsWatchedThoughItStaysIdle`.
