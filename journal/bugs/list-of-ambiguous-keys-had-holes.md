# Distinct rows still shared a Kafka key

**Found by** an outside tester who checked a record of writers and consumers, and by an outside tester of clients and connectors.

**Seen.** All arrays of several dimensions had the key `{"k":null}`, and so had both infinite `interval`s. Arrays that differed only in their bounds were alike too. A sink that goes by key kept one row of two.

**Cause.** [`__text_COLUMN`](rows-shared-a-kafka-key.md) was added for a list of ambiguous types and values, and the list lacked these.

**Fix.** The list now names the types that need no text. Any other type that is converted gets it for every value.

**Turned down.** Adding it wherever a value cannot be read back. That includes `money`, 1.50 and an infinite `timestamp`, which are usual in keys and collide with nothing.

**Cost.** Every key with an array, a `bit varying`, an `interval` or a `timetz` differs from Debezium's. A table that an earlier release began [keeps its keys](upgrade-stranded-keys.md).

**Test.** `AmbiguousKeysTest`.
