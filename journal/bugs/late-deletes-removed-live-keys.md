# A dropped partition's deletes removed keys that another had taken

**Found by** an outside tester of this release's fixes.

**Seen.** Rows were put into another partition of the same `debezium` topic, and the first was dropped. A sink that goes by key lost them. So it did after a `TRUNCATE` or a rename.

**Cause.** The format has no truncate, so these deletes come from a repair, long after the sibling's rows. A repair after a gap has the same flaw.

**Fix.** Such a repair ends only once a reader has checked the Kafka partition for keys whose last record is a delete, though a sibling holds them. That sibling restates its rows, and passes changes on meanwhile.

**Turned down.** Naming the partition in the key, which changes every key and does not help a sink that takes the key's columns. Leaving the deletes out, which gives wrong counts to a consumer that adds records up.
Freezing the sibling and repairing it afterwards: that repair has deletes too, so two partitions between which rows keep moving would never be live.

**Cost.** Each such repair reads the Kafka partition twice more. A sibling that has lost a key emits an update for every row, and fails if some of its records have expired. If that key's own has, [nothing is noticed](key-check-is-blind-after-retention.md). The sink lacks the row until then.

**Still open.** If two partitions hold a key at once, and a `DELETE` then removes one of the rows, the source's own order ends with that delete. The check finds it only when that partition is dropped.
To check after every `DELETE` would read the topic without end, and a merger cannot hold all keys.

**Tests.** `SharedKeysIT`, `SharedKeysTest`.
