# Following migrations with no new copy

## The problem

Four of six routine Django migrations emptied the table downstream and copied it again: a new column with a default, a rename, a drop,
and `int` to `bigint`. A table of 6 TB might never finish a copy between two weekly releases. Yet the first three change every row in a
way that fits in one sentence.

## The design

Under `on_schema_change = "evolve"`, that sentence is one record in each lane. An `Alteration` drops columns, renames them all at once, and adds values.
The merger works it out from two shapes of one relation, by the columns' ids. Everyone else goes by its names alone.

| where | what |
|---|---|
| The log | `Shape.added` is the source's word that a command only added, dropped and renamed columns, with each new column's value. `imagesChanged` means what it did, so `"copy"` and `"stop"` run as before. |
| The table's topic | In `json` and `arrow`, a record with `op` `alter`, which already has the new schema. `debezium` has none. |
| `schemas` | Each column has its `id`. The record with which the new shape begins has the alteration as `alter`, in every format. |
| `progress` | `alterations` counts those since `first_seq`. Unless it is zero, `checksum` stands in place of `digest`. |
| The client | `Change.Op.ALTER`, with `Change.alteration()`, and `Schema.Column.id`. |

Whether the rows are altered, and whether the lane stays live, are two questions.

| case | outcome |
|---|---|
| The log has `added` | Alter at once. A live lane stays live, and a copy keeps what it has covered. |
| Any other change of the same relation with the same key: a rewrite, a volatile default, DDL in a gap or while failed | The next start alters, with NULL for any new column, and then repairs. |
| Another relation or key column, in a `debezium` table whose Kafka keys stay | The next start alters [by names](keyed-sinks-and-migrations.md), and then repairs. |
| Any other key or relation, an edit of the exclusions, a lost lane column, a keyless `debezium` table | As under `"copy"`. |

## Invariants

1. **A lane's records, with each alteration applied where it stands, add up to its rows.** A repair and `verify` read them back by that same rule, so they check what a consumer holds.
2. **Every value in a record fits the schema of that record.** A wider integer admits the old values. Any other new type was a `drop` of a column that stays, and the repair brought its values. [Its old values now stand](keyed-sinks-and-migrations.md#telling-a-sink-of-every-migration), so a repair's `before` is the exception.
3. **No alteration moves a row to another lane or Kafka key's partition.** Lane columns go by id, in the lane and in the catalog.
4. **Only the source's word keeps a lane live.** Whatever is guessed, such as NULL for a new column, is followed by a repair.
5. **A chunk that follows an alteration counts only if its token saw the DDL.** The DDL holds an exclusive lock, so such a read has seen every earlier change to the table. No window or staged row is ever converted.
6. **The checksum sums each image as it was written.** With the count of alterations, it proves that a reading of the topic and of `schemas` was whole.
7. **An excluded column is in no shape,** so its name, value and default are in no alteration.

## Turned down

- **`initial` as a part of each column.** `VACUUM FULL` erases the value, so equal tables would have unequal shapes, and readers compare shapes. It is needed once, so it travels with the DDL.
- **Reading back by id.** A table that is swapped in goes on in the same records with other ids, and earlier releases wrote none.
- **A list of past shapes in each lane.** It would grow in every checkpoint and report, and `schemas` has it already.
- **A second sum beside the digest.** A digest travels in tombstones, debts, frozen repairs and reports. A count inside it reaches them all.

## Traps that the first design did not have

| trap | how it was found | answer |
|---|---|---|
| Whether a large value is a blob depends on the rest of its row, so a drop can change other cells. | Reading `LargeRow` | A lane notes whether it has emitted a row over 8 MB or a blob. If so, a drop or a default is followed by a repair. |
| A lane that alters its rows kept its lane columns, while one that had failed chose new ones. An early change then had no event, or two. | The simulator: 2 of 4,000 seeds | `Capture.with` keeps the lanes by id too, so the dealing never depends on what a lane has emitted. |
| The test for changed Kafka keys compared lanes by the columns' places. A drop before the key deleted every row of a `debezium` table. | `EvolveIT`. The simulator's key has a fixed place. | `Codecs.changesKeyBytes` |
| A transaction that only alters a type announces tables without locking them, so its definition can be older than another's rename. | Reading the triggers | `added` is given only by a transaction that has written one of the table's columns. |
| A fingerprint from before the DDL can reach the log after it, and would have the table read again. | Reading | The token is taken before the fingerprints, and the lane works out what the next one should be. |
| A compacted topic has lost the records that the checksum has summed. | Reading | After a drop or a default, its repair checks only the number of rows. |

## With expired records

The checksum and the digest of the present rows differ by a `Carry`, which no record changes. Only `verify` needs it, so it is in the catalog, and no lane knows of it.
A run that has the whole topic proves it. Any other takes it from the source, once the numbers of rows agree, and says so.

## The outside script of ordinary migrations

It runs 62 migrations under writes, and judges the output by a second slot. Once it had been taught the `alter` record, it found the rows exact, but a "needless gap" in two tables that are made unlogged, filled, and then logged, renamed and attached.

The script was wrong. It calls a gap needless unless its record shows a cause there, and no slot shows the 200 inserts into an unlogged table. Those have no events, so P2 demands the gap.
Each gap held exactly the commits from the one that made the table to the one that logged and renamed it, such as (45023895, 47151432] for commits at 45023896 and 47151432.

For those two tables the script's check was replaced. It now marks both commits in its own slot, and demands a gap that begins between the request to make the table and that commit, and ends at the second. Only the writer of that check has read it.
The script then passed in one run on PostgreSQL 18, with 94 tables exact and 128,730 records. An earlier run of those two migrations alone shared two cores with a test suite, and failed, as `verify` gave up waiting for the node after 20 s.

## What is left

- A start does not know the default of a column that was added in a gap or a failure, so the repair sends every row that has it. PostgreSQL often still has the value.
- The lane columns of a keyless table are guessed from types and indexes. Few distinct values would load its lanes unevenly. That was not measured.
- Each altered lane's repair reads its shard's partition of `schemas` once. That was not measured with thousands of tables.
- The upgrade takes every lane to have large rows if the pipeline has a topic of blobs. It misses a row just under the limit, which a new default can take over it. `verify` finds that.
- The trials of `Trial` run under `"copy"`, as their rewrites are there to cause copies. Only `MigrationTrial` has the default.
