# Decimal keys were rounded in a sink

**Found by** an independent tester (a model), with a Kafka Connect worker and Debezium's JDBC sink 3.3.1.

**Seen.** With the key `id numeric(18,0)`, the sink made the column a `numeric(38,-1)` and kept 102 of 1,001 rows. Its task ran on, and `verify` exited 0.

**Cause.** A key's schema had no precision, so that a wider column would leave its bytes alone. The sink takes a key column's type from the key's schema,
and with neither a precision nor a scale it falls back on a default whose scale is -1.

**Fix.** A decimal with no fraction claims 1,000 digits in a key. The setting `keyPrecision` travels with the capture, and is absent in all that 0.6.0 stored,
so a replay gives the same keys. A table gets it at the first start that finds it with no rows, which a `resnapshot --fresh` brings about after deleting them under their old keys.
Until then `verify` names the table.

| option | outcome |
|---|---|
| The column's own precision | Every widening would delete and copy the table. |
| 38, which more sinks can hold, unless the column has more | Our first version. An independent tester (a model) saw a widening past 38 delete and copy the table. |
| A precision in every decimal key | The others reach the sink whole, and would change for nothing. |
| New keys at the upgrade | It would empty tables downstream unasked, and stop those whose records have expired. The sink's column needs an operator anyway. |
| New keys with no deletes | A compacted topic would keep each row under both keys. |

**Cost.** A topic keeps its records with the old keys, so a sink that reads them needs a table that was made by hand.

**Test.** `JdbcSinkIT`, `ConnectSchemasTest`, `FormerKeysTest`, `SinkAuditTest`.
