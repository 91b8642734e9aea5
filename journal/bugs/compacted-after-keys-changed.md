# A table could not be compacted once its Kafka keys had changed

**Found by** an outside tester of the clients.

**Seen.** With `debezium_schemas`, an enum in the primary key got a value, and some rows were deleted. When `compact` was set later, the table failed with "cannot be read back", and 60 keys had a row for the source's 40.

**Cause.** A key's bytes included the enum's labels, or a decimal's precision. Only a compacted table was emptied and copied when they changed, so here the later deletes had other keys than their rows.

**Fix.** A key's schema leaves both out. Any other change to it, such as `debezium_schemas` itself, deletes the rows under their old keys and copies them again, whether or not the topic is compacted.

**Cost.** The key's schema differs from Debezium's in those two parameters. Changing `debezium_schemas` costs a delete and a read for each keyed row.

**Still open.** A table that 0.4.0 began [keeps its keys](upgrade-stranded-keys.md), and so this flaw.

**Tests.** `VerifyAfterChangesIT`, `AmbiguousKeysTest`, `ChangedSettingsTest`.
