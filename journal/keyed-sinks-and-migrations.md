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

## Telling a sink of every migration

A sink holds each key's last `after`, by the columns' names. So that is now the whole alteration of a `debezium` table: a name that stays keeps its values, and a new one has none. Only a plain drop is followed at once. For the rest the table is `pending`, and its repair finds what differs.
`"evolve_silently"` keeps the log's alteration, for those who run the DDL in their sinks.

| a value whose type has changed | outcome |
|---|---|
| NULL in `before` | Doubled a Flink job's sums in silence. |
| Delete each row, and copy | Exact, but every key goes, with all that cascades from it. This was 0.8.0. |
| The old text in the new type where it fits | `1.25` fits no integer, so some sums would still double. |
| **The old value in its old type** | Chosen. `before` and `after` have a schema each, so `before` is just what an earlier `after` was. |

Reading back turns such a cell into a `FormerValue`, which names its type. It differs from any value of the source, and lasts through an interrupted repair and a further migration. `source.before_types` lets it be read back, and digests leave its mark out, so `checksum` keeps its definition.
A column that takes a dropped one's name gets the same mark with no value, as the topic's records no longer show what a sink has there.

In `json` and `arrow` only three kinds of value exist, so within a kind no record is needed, and the repair sends only the rows whose text differs. Across kinds a consumer's `5` would not equal a `before` of `"5"`, and `'abc'` fits no vector of integers.
Those tables get a truncate and a copy: one record for each row, where NULL and a repair took two.

**The cost.** A default or a rename in a keyed `debezium` table of N rows was free. It now reads the table and its topic once, and sends up to N updates, during which the table is not `exact` and changes to rows that are not yet covered go to `early`.
`EvolveIT` counts 3,000 updates for each migration of 3,000 rows. It was not timed. A table whose records have expired stops there, as at any other repair.

## What is left

- A key with other names is another Kafka key, so the old ones are deleted.
- An edit of the exclusions still deletes each row, as that is what takes an excluded value out of a sink.
- After a rename or a drop, `before` lacks the former column, so a Flink job that reads it must go by key.
- A name that was dropped under 0.8.0, or silently, is not remembered.
- An events topic gets no record for a migration, so the handover's sink needs the DDL.

## Tests

`MigrationsIT` has a table for each of 32 migrations, behind one Connect worker, a Flink job that goes by key and one that does not. A trigger in the sink notes each delete. The simulator has no types, so wider keys are only there and in `WidenedKeysTest`.
