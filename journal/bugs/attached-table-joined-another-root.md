# In a schema's topic, a table that was attached later had another root's shards (partly open)

**Found by** an outside tester of the clients and connectors.

**Seen.** Three partitioned tables shared a `debezium` topic named by `{schema}`. Each had a partition rebuilt: a new table was filled, and one transaction dropped the old and attached the new. A sink that goes by key kept 100 of one table's 200 rows.

**Cause.** Each root had its own shards. A table with no parent joined the first partition in the topic, whatever root it would get.

**Fix.** All roots in such a topic share their shards, as long as they have the same `partitions`.

**Turned down.** Choosing the root by the table's columns, as two roots can have the same ones.

**Cost.** The partitioned tables of such a topic are merged by as many shards as each has `partitions`.

**Still open.** Plain tables are spread in `<name>.tables`, and in a schema's topic until it has a partition. They stay where they are once attached. So do the roots that 0.4.0 placed, of which a new table can join only one.
Placing all tables together would give one shard the whole schema. Failing the table at its attach has no remedy that works: its rows are in the wrong Kafka partition by then, and it cannot move.

**Tests.** `SiblingPlacementTest.aTableInASchemasTopicCanBeAttachedToAnyRootThere`. `soCanTablesThatCameBeforeItsFirstPartition` is marked as a known issue.
