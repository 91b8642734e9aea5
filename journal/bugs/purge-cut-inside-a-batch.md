# `purge` could keep a returning replica out of sync

**Found by** the developers, while fixing the journal's trims.

**Seen.** Never in `purge` itself. [A trim inside a batch](../deposed-leaders.md#a-trim-inside-a-batch) has the mechanism.

**Cause.** Its cut must fall on one record, which may be in the middle of a batch.

**Fix.** It deletes nothing while a replica of one of its partitions is out of sync. Otherwise every replica has the batch already.

A shared topic still cannot be purged, as Kafka deletes only the beginning of a partition, which has other tables' rows. `purge` exits 1 and names the topic.

**Cost.** `purge --yes` exits 1 until the broker is back.

**Test.** `PurgeAfterMigrationsIT` shows the refusal, and `DivergedReplicaIT` the mechanism.
