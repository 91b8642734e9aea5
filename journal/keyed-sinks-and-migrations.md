# Keeping a sink's keys through a migration

## The problem

With [alterations](evolve.md), three migrations still deleted every key of a `debezium` table, and then sent the same keys again.

| migration | why |
|---|---|
| `ALTER id TYPE bigint`, with `debezium_schemas`, which a JDBC sink needs | A key's bytes include its schema, and `int32` became `int64`. |
| A table with other columns is swapped in, as online migration tools do | The columns' ids are those of another relation. |
| `ADD id2`, a backfill, a new primary key, `RENAME id2 TO id` | The key has another id, and stands last. |

## A wider key

| option | outcome |
|---|---|
| Go on with `int64`, as Debezium does | Each row has two keys for whoever compares bytes. Compaction does, so a deleted row would [come back](bugs/compacted-after-keys-changed.md). |
| Declare every integer key as `int64` | Differs from Debezium in nearly every table, for a migration that most never have. |
| **Go on declaring the first type, unless the value needs more** | No key changes. Only a widened table differs from Debezium. |

A start records the types in `Settings.keyTypes`, which reports carry to the next start. If they are lost, the lane finds that the keys' schemas differ, and copies again as before.

The cost: a sink that is made later takes the narrow type from a small key, and stops at the first large one until its column is widened. It would from the topic's first records too.

## Other ids

A repair follows any start, so the alteration before it may be a guess. Where ids give none, and the Kafka keys and lanes stay, columns are matched by name.
An image goes by places, so a reader must know where they change. A column that has only moved is therefore renamed to itself.

`json` and `arrow` do not do this: a truncate is one record, and their mirrors hold the old rows until the copy is whole.

## Finer decimals

A retyped column became NULL until its repair, with no record to say so. A Flink job that takes each `before` back never lost the old numbers: `numeric(12,2)` to `numeric(14,4)` gave it a sum of 104.75 for 52.25.
Where the new scale has room for the old number, the column is now renamed to itself instead. Older records are read by their own type, and `before` has the old number in the new one.

## What is left

- A key with other names is another Kafka key, so the old ones are deleted.
- An edit of the exclusions still deletes each row, as that is what takes an excluded value out of a sink.
- Any other new type still deletes each row. The old value may not fit the record's schema, and NULL in `before` doubled sums silently, which is worse. More pairs of types could keep their values.

## Tests

`MigrationsIT` has a table for each of 26 migrations, behind one Connect worker, a Flink job that goes by key and one that does not. A trigger in the sink notes each delete. The simulator has no types, so wider keys are only there and in `WidenedKeysTest`.
