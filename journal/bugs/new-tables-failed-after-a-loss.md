# After one lost journal, every later `debezium` table failed

**Found by** an outside tester of the operator's tools, and by one who checked a record of writers and consumers.

**Cause.** A shard that has lost journal or state takes each table that is new to it for one whose start it may have lost, and never stops doing so. With no `truncate`, such a table was repaired against records that never existed.

**Fix.** A keyed table, or a partition whose creation the shard has seen, begins as `resnapshot --fresh` would have it. That deletes any keys that the topic has.

**Turned down.** Ending the doubt at the first complete roll call. A name that was used and dropped within the loss would get its ids again, and a coordinator with stale reports could end it too soon.

**Still open.** Later partitions have no events before their start, as `early` has no `truncate` that would let its `seq` jump. A keyless table that is no new partition still fails, as a copy could double its rows downstream.

**Tried, and undone.** Both let the lane follow the partition from its creation.

- With `early_seq` from 1. A partition had an early event and was dropped, Kafka was restored to before that, and a namesake's first event got the same `seq`. A consumer skips it, and nothing tells of the loss.
- With a jump. The first early record then has no `truncate` before it, at which `Cursor.takeEarly` of the client library of 0.4.0 throws.

No merger can tell a new name from one that was used within the loss, so ids are safe only with a jump, and 0.4.0's client takes a jump only after a `truncate` in the table's topic.
That topic does not exist until the coordinator starts the table. So a fix needs the relay to make and vet each new partition's topic, while all tables wait, or a client that takes the jump.

**Considered, not built.** The relay could vouch for a name that the catalog has never had. But a restored Kafka forgets names along with the journal, so the catalog would first have to record that it once went back.

**Cost.** Such tables have `fresh_seq`, and so no `exact`.

**Test.** `TablesAfterALossTest`, and its `aNewPartitionHasEventsFromItsFirstRow` for what is open.
