# One record for each table, column ids, and two hashes

## The problem, and how we knew

0.5.0's catalog had routes (relation, placement), tombstones and withholdings, each with its own rule of what stands. A placement was
fixed for good by its first writer. So nothing could say "this table now lives there", and four known issues (6, 7, 21, 72) came of
guessing from old placements. The lane of a row was `hash % lanes`, where the hash went by the key's own order, by `decimal_strings`
and by the release that began the table (9 to 12), and for a keyless table by the whole image. Issues 34 and 36 need placements that
change, several lanes in a shard, and lanes and chunks that survive DDL.

## Column ids

`Column.id` is `attnum`. The store had no such number, and hashed the name, which gives a dropped and re-added column its old id. Its
definitions now list the ids that they have dropped. `Shape.continues` still goes by place and name: ids decide nothing until `evolve`.

## The record

`TableRecord`: version, placement, relations, latest parents, `first`, admission, earlier placements, `leaving`, tombstone.
`TableRecords` is the fold, shared by Kafka's catalog, the simulator and the fakes, which each had their own before.

| option | why not |
|---|---|
| Keep routes, add a "moved" record | A third rule of what stands, and a snapshot must keep their order. |
| Fields that merge (sets grow, maxima rise), with no version | Parents, admission and `leaving` go both ways. |
| **Compare and set on a version (chosen)** | A lost race costs one more read. `Catalog.update` loops until its function changes nothing. |

- `routes()`, `add()`, `bury()` and `tombstones()` are views with no storage. They stay because the relay wants just that list.
- The tombstone stays a value, as marks carry it and the archive in `schemas` yields it.
- The gate is not in the record, against the first plan. It is keyed by relation, exists before any name is placed, and only the relay writes it.
- A new epoch raises every record's version, so a write that was based on the old relation ids fails.
- A snapshot restores records as they are. Only a write with a new placement version reserves a topic.

`Placement` has `version`, `baseSeq`, `family`, and `laneKey`. A shard that it repeats has [several lanes](wide-tables.md).

## The hashes

`RowHashes(lane, verbatim, axis)` lists column ids, and travels in the capture.

- **Keys** go by the order of the columns' names. Any cell that is digits around a point loses its trailing zeros, *whatever its type*. I first
  cut by type. But with `decimal_strings`, `numeric` and `text` give the same Kafka key, so a change of type would move it. A text cell pays one look at its last byte.
- **Keyless** tables hash the image of their recorded columns. While those are all the columns, that is the whole image, as before, and costs nothing more.
  The names are in the record, since a repair must use the same list, and a swapped-in table has other ids.
- If both lists are equal, one hash serves.
- The merger checks `hasLanesOf` at each start, and empties the lane if it fails. So a wrong list costs a copy and no row.

Wrong guess: that old captures could be given ids at the upgrade. The command has no source, and a start in the slot's backlog has none either.
So a capture with no hashes keeps the old function until its next start. The upgrade stores a `LaneKey` where that differs from the new one.

Issue 12 cannot be closed in place for an old table with several lanes and a bare `numeric` key: 1.0 and 1.00 are in different Kafka
partitions, and moving either is the very loss. Such a table stops, `upgrade` says so first, and a new `topic` moves it.

## Details, as built

### Balance

A new table that the event triggers announce goes to the shard that its name picks. Any other table goes to the shard that has the smallest share of bytes, writes and tables, and stays
there. Each of its `partitions` takes a different shard, so there can be no more than `shards`. That
setting [cannot change](../docs/runbook.md#upgrades-and-changes-of-config) afterwards.

### Tables

The coordinator lists the source's tables each second. It starts new ones in batches of 200, from the
largest down. It also starts a table again when its merger has
frozen it, or its format or excluded columns have changed, and retires tables that are dropped or no
longer included. A table that the source or Kafka refuses fails alone, and is retried.

A [dropped table](../docs/formats.md#dropped-tables) leaves the checkpoints, the reports and the routes. What
remains of it is its topic, its records in `schemas`, and a tombstone in the catalog with its placement
and last seqs. Tombstones are written once, and each node keeps them in memory.
