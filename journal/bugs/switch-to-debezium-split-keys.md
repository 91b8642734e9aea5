# A switch to `debezium` left a table's partitions in different Kafka partitions

**Found by** an outside tester of the clients and connectors.

**Seen.** A partitioned table in one `{root}` topic began as `json`, and was switched to `debezium`. One transaction then moved a partition's rows to its sibling. A sink that goes by key kept 100 of 200 rows, and `verify` passed.

**Cause.** Siblings are placed together only if their format is `debezium` at that moment, and a placement is for good.

**Fix.** `check` and the nodes refuse the switch if two keyed siblings are on different shards. A topic in which an earlier release has already switched a table is left alone, so that such a pipeline runs on after the upgrade.

**Turned down.** Placing siblings together in every format. It would have one shard merge each partitioned table for users who never switch, and would not help tables that are placed already.

**Cost.** Such a table needs a new pipeline to change to `debezium`, even if no key ever moves.

**Not covered.** Going by the code, partitions that were excluded under one format and are included again as `debezium` are not refused, as a retired table may also be a dropped one. The README has this with [the other tables that are placed apart](attached-table-joined-another-root.md).

**Test.** `FormatSwitchIT`.
