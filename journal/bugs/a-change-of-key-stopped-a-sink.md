# An update of a primary key stopped a JDBC sink

**Found by** an independent tester (a model).

**Seen.** The sink's task failed with a `DataException` about the header `__debezium.newkey`.

**Cause.** The header had the key with its schema. That is what Debezium's embedded engine writes when asked for JSON headers, and `DebeziumIT` compared with it.
A worker writes and parses headers with a converter of their own, which knows no schemas.

**Fix.** Both headers have the bare key. Of 22 types of key, the sink then followed all that it follows behind Debezium 3.7.1.
Behind either, it still fails on a header whose members have different types, as `(integer, text)` and a `numeric` with no precision give. So the manual's config reads headers as strings.

**Cost.** Under `debezium_schemas`, a consumer that parses these headers finds no `payload` in them.

**Test.** `JdbcSinkIT`, `ConnectSchemasTest.aKeyInAHeaderHasNoSchema`. `DebeziumIT` now has the engine write headers without schemas.
