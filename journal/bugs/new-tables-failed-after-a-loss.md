# After one lost journal, every later `debezium` table failed

**Found by** an outside tester of the operator's tools, and by one who checked a record of writers and consumers.

**Cause.** A shard that has lost journal or state takes each table that is new to it for one whose start it may have lost, and never stops doing so. With no `truncate`, such a table was repaired against records that never existed.

**Fix.** A keyed table, or a partition whose creation the shard has seen, begins as `resnapshot --fresh` would have it. That deletes any keys that the topic has.

**Turned down.** Ending the doubt at the first complete roll call. A name that was used and dropped within the loss would get its ids again, and a coordinator with stale reports could end it too soon.

**Still open.** Later partitions have no events before their start, as `early` has no `truncate` that would let its `seq` jump. A keyless table that is no new partition still fails, as a copy could double its rows downstream.

**Considered, not built.** The relay could vouch for a name that the catalog has never had. But a restored Kafka forgets names along with the journal, so the catalog would first have to record that it once went back. Letting `seq` jump in `early` with no `truncate` would stop the client library of 0.4.0 at each new table.

**Cost.** Such tables have `fresh_seq`, and so no `exact`.

**Test.** `TablesAfterALossTest`.
