# Kafka Connect dropped the member that tells two keys apart

**Found by** an outside tester of clients and connectors.

**Seen.** With `debezium_schemas`, Connect's `JsonConverter` read the `bit varying` keys 1, 01 and 001 as one.

**Cause.** It reads only the fields that a schema declares, and the key's schema lacked `__text_COLUMN`.

**Fix.** A key that has the member declares it. A float that is NaN or infinite gets the member too, as it is a string in JSON, which the converter takes for zero.

**Turned down.** An optional field in every key of the table. A sink that makes its primary key of the key's fields would get a null column for each `timestamp` or `numeric` key.

**Cost.** An extreme number or `timestamp` has another key schema than the table's other rows.

**Test.** `AmbiguousKeysTest`.
