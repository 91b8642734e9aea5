# A remade progress topic passed for a destroyed pipeline

**Found by** an outside tester of the latest fixes.

**Seen.** `progress` was deleted and came back with another number of partitions. A running consumer was told to start with no bookmark and no rows.

**Cause.** The client had begun to count shards by the smaller of `schemas` and `progress`, and still took a change in that count for a new pipeline.

**Fix.** Only the id of `schemas` names the pipeline. A report's `shard_count` already stops a consumer that reads too few partitions.

**Cost.** None.

**Test.** `SeemingLossTest.aProgressTopicThatWasMadeAgainWithOtherPartitionsIsNoOtherPipeline`.
