# A name from the archive forgot the topics that it had left

**Found by** an independent tester (a model).

**Seen.** Partitions were made, loaded, attached and dropped. After 200 other tables had come and gone, the names were used again. At the next restart three of four shards stopped for `new-epoch`, though nothing was lost.

**Cause.** The archive gave back only a name's last placement. When the table moved to its own topic again, it got another shard than before. The first shard then found commits there that its checkpoints lacked.

**Fix.** `TableRecord.ofBuried` rebuilds the earlier placements from their last reports.

**Cost.** `schemas` is read twice, not once, when an archived name or topic returns.

**Test.** `CatalogArchiveIT.aNameThatComesBackStillKnowsTheTopicsThatItHadLeft`.
