# Rows that moved between partitions were lost to a sink that goes by key

**Found by** an outside tester of PostgreSQL.

**Seen.** With `debezium` and a `{root}` topic, rows were moved from the default partition to new ones. The delete and the new row were in different Kafka partitions, so a sink that
read the deletes last kept 25 of 100 rows.

**Cause.** Each partition got its shard, and so its Kafka partition, by its own name or size. The key does not name the partition.

**Fix.** Partitions of one table that share a `debezium` topic are placed by the name of their root.

**Turned down.** Naming the partition in the key, which changes every key, and does not help a sink that takes the key's columns.

**Cost.** Such a table is merged by as many shards as it has `partitions`, and no longer by all.

**Still open.** A placement is for good, so partitions that 0.4.0 placed stay apart. And when a partition is renamed, or dropped after another has taken its keys, its deletes can follow the other's rows. The README lists both.

**Test.** `SiblingPlacementTest`.
