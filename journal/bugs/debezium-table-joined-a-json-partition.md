# A `debezium` table joined a `json` partition in its schema's topic

**Found by** an outside tester of the fix for [attached tables](attached-table-joined-another-root.md), 4afe4d6b.

**Seen.** A `{schema}` topic had a partitioned `json` table and a `debezium` one. Each partition of the second was rebuilt: a new table was filled, and one transaction dropped the old and attached the new. A sink that goes by key kept none of 400 rows.

**Cause.** `ShardChooser.place` had a new table join any partition in its topic. Those in `json` are spread, so the `debezium` tables joined different ones.

**Fix.** It joins only tables whose format is `debezium`. The tester's script now ends with all 400 rows.

**Cost.** Placing a table looks up the config of each that it may join. That was not measured.

**Test.** `SiblingPlacementTest.aPartitionInAnotherFormatIsNotJoined`.
