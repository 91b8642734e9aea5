# History in the client

## The problem

Topics now take back a dropped partition's rows, so the consumer must keep them. Archiving at `dropped` and `incomplete` is easy. Rows taken back at `recopy` are not:
they are the only copy if the table is dropped before the next one is whole, and duplicates otherwise.

## When held rows can go

| option | outcome |
|---|---|
| At a cut where the table is exact | A late consumer gets one cut, at the end, so it would keep every former copy of a table that has gone since. |
| By the table's name | A renamed table never frees them, and a later table of the name frees those of one that was dropped in its copy. |
| A list of held copies in the bookmark | A new format, and bookmarks could not pass between rows and history. |
| **By the source's id, at a change that says so** | Chosen. `schemas` gained `relation`. The client sends `LIVE` once every lane has had an `exact` or `dropped` record, or at an exact cut. |

`LIVE` may repeat or come late, so the client stores nothing for it. Every doubt leaves rows held.

## An id holds for one epoch

A restore can give an id to another table, whose `LIVE` then freed the first one's held rows. A schema record now has its `epoch`, and the identity is the id with that.

Carrying the old identity on for a table that keeps its name and id was turned down. After a later rename it would depend on the order in which the partitions of `schemas` are read.
So an identity is a function of one record, and a lane that keeps its id across epochs only earns one more `LIVE`, for the former identity.
A table that a restore gives both the name and the id of another passes for it, here as everywhere.

## Placements

A `placement` in each change would have made every consumer key its rows by it, and BillingMirror's existing tables have no such column.
The client delivers one placement at a time instead. If the former one ends with rows, as those that 0.7.0 kept do, it adds an `INCOMPLETE` truncate.

A consumer of rows takes the highest placement. That removed the rules for kept rows, and with them the only way in which a row could follow a cut beyond it.
A bookmark of 0.7.0 may have stayed on kept rows and read past a later placement, so such a partition is fetched again from its start.
