# Equal `numeric` keys can have two lanes (open)

**Found by** an outside tester of the clients, by reading the code. A unit test confirms it, and no sink was run.

**Seen.** In the `debezium` format, the values 1.0 and 1.00 of a `numeric` with no scale have one Kafka key. With `partitions`, they can be in different partitions.
If a row's key is rewritten from one to the other, a sink that goes by key may get the delete last, and lose the row.

**Cause.** A lane follows the key's text, and the format drops trailing zeros, as Debezium does.

**Weighed, and not built.** A `__text_` member would change the keys of ordinary values such as 1.50, and a sink that reads the key by its schema would not see it.
Hashing the value without its zeros is right, but the hash is part of the stored format, so it needs a setting for each table and a new copy of existing ones.

**Test.** `LanesOfKeysTest`, marked as a known issue.
