# Testing keyed sinks on real processes

The claim of [keyed-sinks.md](keyed-sinks.md): a sink that goes only by key equals the source, plus what `"keep"` keeps, or else `verify` fails.

## Method

One script gives twelve partitioned tables random DDL between writes: 17 kinds, with topics by `{root}`, a section, a pattern or compacted ones of their own, in `debezium` and `json`, under `"keep"` and `"delete"`.
A model says which rows must stand and which may, and a sink is compared with it after each round. Rounds have kills, stops, a dropped slot, expired records, a restored source or Kafka, a lost shard, two new epochs in a row, or an upgrade from 0.5.0.
Another script runs 53 fixed migrations of keys, roots and formats through a restore, a change of settings and fresh copies. All runs had one node, one broker and tables of about ten rows, so a kill hardly ever fell inside a retraction.

## What it found

Under `"delete"` no sink was ever wrong. All finds were under `"keep"`, where the simulator allows any extra row, and it has no upgrade.

| find | cause | outcome |
|---|---|---|
| A plain table that was attached left its rows in its own topic for good. | Any change of root counted as leaving one. | Only a partition leaves a root. |
| After an upgrade, the first drop froze every sibling. A second drop then lost that one's last changes, and with expired records the others failed. So they did at an `ADD COLUMN`. | A capture with no attachment counts as a catch-all, and as changed by any DDL. | The `Attached` mark carries the attachment, unless the topic still has a table that has left. Until then, only real deletes freeze the siblings of a kept leaf. |
| Rows that a restore has undone stay, if their kept table's name was undone too. `verify` passes. So do those of a table that is attached during the halt. | Ids mean nothing in another history, so this looks like a drop. | A limit. The table's own section with `"delete"` now has `new-epoch` empty an undone name. |
| 0.5.0 had let a detached table overwrite its successor's keys, and they stay so after the upgrade. | A repair compares a table only with its own records. | `upgrade` [gives it a fresh copy](upgrade.md#keys-that-a-detached-partition-overwrote). |

## Wrong guesses

- *A table with no parents never keeps rows at a move.* That first fix truncated a dropped namesake's kept rows after a lost shard. The rule holds only if the record has a start.
- *`verify` will fail kept rows once the config says `"delete"`, or a topic that was `json` before.* It did not.
- For an undone rename, the former name's record has the same relation, so that one case could be told from a drop. It was not built, as a table that the restore has unmade needs the operator anyway.
