# Which kept tables stand under a root

## The problem

With `--keep-dropped`, the mirror holds rows that exist nowhere else, and shows a partition's through its root. Release 0.8.0 matched a kept table to its root by names alone, and never looked at it again.
Testers made it [wipe a column](bugs/mirror-wiped-a-kept-column.md) in two ways, and [count rows twice](bugs/mirror-counted-a-kept-partition-twice.md) in four.

## Columns

The topics have no ids for a root's columns, and each partition has ids of its own. None of these options was measured, as they differ in what they can know and not in speed.

| option | verdict |
|---|---|
| Log the root's alters, and replay those after the table's drop | An alter names no root. Under `on_schema_change = "copy"` there are none, and after a gap each partition has the same one at another position, so a swap would be applied twice. |
| Match by name, and never destroy | A rename that follows a drop within one commit would leave the table outside, which 0.8.0 handled. And the manual promises that a dropped column goes. |
| **Follow ids through the last commit** | Chosen. |

At the last commit, the table and a live sibling both inherited from the root, so there a name meant one column in all three. The table's own ids lead from its present columns back to those names.
The sibling's ids lead from there to the root's present columns. A column is dropped only if that second step finds none. Under the root, the root's columns then stand for the ids.

A table that was not under the root at the last commit has no such link. It is matched by name and type, may only gain columns, and is tried once. As a name can pass to another column, a root remembers when each name was last given up.
A first version counted a new type as giving up the name, since the alter lists the column under `drop`. Partitions get that alter at different positions, so it would have doubted sound tables.

`MirrorSearchIT` then found two more ways to a wrong value. A swap of names went unseen if no partition lived through it, as when a restore came in the same commit; a kept table with such a name now leaves the root.
And a column that was dropped and added under its name in one transaction passed for a retyped one, which its id now tells apart. A change that the root has while it has no partition, or that a restore undoes, leaves no trace in the topics, and kept columns then go by their names.

A tester then detached one partition, rebuilt a column there and attached it again, all in one transaction. The topics show no detach then, and that partition spoke for the root. [All partitions must now agree](bugs/one-partition-spoke-for-its-root.md).

## Tables

A kept table leaves its root when an exact partition may be the same one. Within an epoch the identity settles that. Across epochs the name counts, as a dump gives new ids. The id counts only under the same root:
a restored dump deals out the same low ids again, to any table. A chance match within one root still puts a table outside that could have stayed. That loses no value and is logged, whereas rows that count twice show no sign.

A first version counted every exact table, also one with no root. `HistoryIT` showed that this broke what the manual says of a root's topic, where a partition is kept at its detach and goes on as a table of its own.
The price is small: if a failover undoes the drop of a detached table, its kept rows stay under the root, once.

A former copy from before a new epoch never stands under a root, as nobody saw its table dropped.
