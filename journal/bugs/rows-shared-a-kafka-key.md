# Compaction removed rows whose keys looked alike

**Found by** an outside tester of PostgreSQL.

**Seen.** The `varbit` keys 1, 01 and 001 had one Kafka key, and so had the two infinite `numeric`s. Kafka's cleaner removed live rows.

**Cause.** Debezium's encoding drops leading zeros, and has no form for infinity. The list of types that are never compacted lacked both. Timestamps in PostgreSQL's last decades have the same flaw.

A later tester showed it for `interval`, `timetz` and arrays, where a repair that rewrote 200 keys to equal values left a sink about half of the rows.

**Fix.** A key with one of those values carries the source's text as a further member. Every other key is unchanged.

**Turned down.** Adding the types to that list. It would stop every compacted table with a `numeric` key at the upgrade, for a value that hardly any has.

**Cost.** [A later fix](list-of-ambiguous-keys-had-holes.md) goes by type, and declares the member. For tables that exist, see [the upgrade](upgrade-stranded-keys.md).

**Test.** `AmbiguousKeysTest`.
