# Rows that moved between partitions were lost to a sink that goes by key

**Found by** an outside tester of PostgreSQL.

**Seen.** With `debezium` and a `{root}` topic, rows were moved from the default partition to new ones. The delete and the new row were in different Kafka partitions, so a sink that
read the deletes last kept 25 of 100 rows.

**Cause.** Each partition got its shard, and so its Kafka partition, by its own name or size. The key does not name the partition.

**Fix.** Partitions of one table that share a `debezium` topic are placed by the name of their root, or join a sibling that has its place already. So does a table that is sent to that topic and attached later.
A keyed partition joins it even if its config has other `partitions`, and fails until that agrees.

**Turned down.** Naming the partition in the key, which changes every key, and does not help a sink that takes the key's columns.

**Cost.** Such a table is merged by as many shards as it has `partitions`, and no longer by all. Other tables that the config sends to its topic join those shards too.

**Still open.** A placement is for good, so partitions that 0.4.0 placed stay apart. Only its own shard may write to a Kafka partition, so a table cannot move without its lanes, and no order can be given to records in two partitions.
Refusing such a pipeline would stop many in which no key ever moves.

**Test.** `SiblingPlacementTest`.
