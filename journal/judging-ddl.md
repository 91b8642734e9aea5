# Judging DDL, partition trees and sinks that go by key

## The problem

The checker compared counts, table by table. It was blind during DDL (`rebase`), skipped dropped tables, and ignored what a moved partition left in its root's topic.
Counts can also be exact while a keyed sink is wrong. Only the outside scripts saw such bugs.

| option | verdict |
|---|---|
| Teach the writers' model each kind of DDL | It would be a second PostgreSQL, and the trials' tables are a fixed list. |
| `rebase` around each step | Nothing is compared just where the bugs are. |
| **The migration logs its tables' rows in its own transaction (chosen)** | The outside check's way. The history has no hole, and the old rules apply to it. It suits only small tables. |
| Compare a keyed sink with the source at the end | A later write to the key hides the fault. |
| **Each record must find its `before` under its key (chosen)** | The sink then equals the counts at every record, and those are already held to the source. |

## What the first runs showed

They found no bug in the product, and three things that the checker had to learn:

- Its observer gets a batch's records in parallel. The sink needs them in order, so it is fed apart.
- A migration's own writes are emitted as they were made. So at a position where witnessed DDL or a `TRUNCATE` empties the history, only claims and events are judged, as in the outside check.
- In `debezium` no record says `exact` once its table has moved. The manual says so, and the checker no longer demands it there. That is the one old rule that got looser.

## Not covered

Needless copies after DDL, changes of a key's columns or a value's encoding, DDL during the first copy, a gap, `DETACH CONCURRENTLY`, trees of several levels, and a new table under a kept one's name.
A name's lanes are checked for rows left behind only if the name is gone, or has moved, at a check.
