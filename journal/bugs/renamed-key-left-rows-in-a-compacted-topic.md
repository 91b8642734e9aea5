# A renamed key column left deleted rows in a compacted topic

**Found by** an independent tester (a model), in 3 of 3 runs.

**Seen.** With `compact = true` and no `debezium_schemas`, a key column was renamed. The table stayed live, and its Kafka keys changed with no delete of the old ones. By key the topic had 12 rows, and the source 7.

**Cause.** `Codecs.changesKeyBytes` compared the key's names only for topics that are not compacted. For the others it compared the keys' schemas, which are empty in that setting.

**Fix.** The names are compared first, for every table. The table is now copied again, as the manual already said.

**Cost.** That copy. Keys that 0.8.0 has left in a topic stay there, and `verify` names them.

**Test.** `CodecsTest` encodes a row under every pair of six keys, with and without compaction and schemas, and requires that the keys count as changed exactly if their bytes differ.
