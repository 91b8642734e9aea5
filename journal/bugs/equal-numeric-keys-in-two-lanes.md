# Equal `numeric` keys can have two lanes (open for earlier releases' tables)

**Found by** an outside tester of the clients, by reading the code. A unit test confirms it, and no sink was run.

**Seen.** In the `debezium` format, the values 1.0 and 1.00 of a `numeric` with no scale have one Kafka key. With `partitions`, they can be in different partitions.
If a row's key is rewritten from one to the other, a sink that goes by key may get the delete last, and lose the row.

**Cause.** A lane follows the key's text, and the format drops trailing zeros, as Debezium does.

**Fix.** Such a table is refused at its start, with the remedy. `check` does not say so beforehand, as it cannot describe columns until the source is set up.

**Turned down.** A `__text_` member would change the keys of ordinary values such as 1.50, and a sink that reads the key by its schema would not see it.
Hashing the value without its zeros is right, but the hash is part of the stored format, and the relay picks lanes without knowing a table's format.

**Cost.** A new table with these settings needs a scale or `decimal_strings`.

**Still open.** A table that an earlier release began goes on. Failing it at the upgrade would cost its events, and most never rewrite a key.

**Tests.** `FormerKeysTest.aNewTableIsRefusedIfOneKafkaKeyCouldHaveTwoLanes`. `LanesOfKeysTest` is marked as a known issue.
