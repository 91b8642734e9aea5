# An outside check of 0.6.0: partitions, kept rows, new tables, new epochs, parking and the upgrade

A tester who wrote none of this code ran real processes for twenty minutes: PostgreSQL 18, one broker, one or two nodes, and tables of 10 to 30 rows.
The first runs were at f7f54bb1, and those of the upgrade at about 4fa0c385. The judge was a script that shares no code with Tidemark. It read each topic with `kcat`, applied
it as a sink that goes by Kafka key does (or by counts, for `json` and keyless tables), and compared that with a `SELECT` of the root. It also looked for a key in two Kafka partitions,
and counted the insert events of marked rows in all topics and `early`. Unless it says otherwise, the config was:

```toml
[output]
format = "debezium"
topic = "lab.{root}"
```

## Finds

None was fixed in this check. All are in [the known issues](../docs/known-issues.md#wrong-rows-and-lost-events). **`verify` exited 0 on 1, 2, 4, 5 and 6**, and was not run on 3.
Those with a table `t` begin from:

```sql
CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (100);
CREATE TABLE t_2 PARTITION OF t FOR VALUES FROM (100) TO (200);
INSERT INTO t SELECT i, 'old' FROM generate_series(0, 109) i WHERE i % 100 < 10;
```

### 1. The upgrade deletes live rows from a sink

Under 0.5.0, with `t` live:

```sql
ALTER TABLE t DETACH PARTITION t_1;
CREATE TABLE t_3 PARTITION OF t FOR VALUES FROM (0) TO (100);
INSERT INTO t SELECT i, 'new' FROM generate_series(0, 9) i;
```

The sink equals `t`. Stop the node, run `upgrade` (which asks for no `--yes`) and the script, and start. `t_1` now moves to its own topic, and its deletes take all ten of `t_3`'s rows from the sink.
The same happens if a root was renamed and a new one took its name and keys, and with DDL while the nodes are stopped for the upgrade:

```sql
BEGIN;
ALTER TABLE t DETACH PARTITION t_1; ALTER TABLE t DETACH PARTITION t_2;
INSERT INTO t_1 SELECT * FROM t_2; DROP TABLE t_2;
ALTER TABLE t ATTACH PARTITION t_1 FOR VALUES FROM (0) TO (200);
COMMIT;
```

**Cause.** The upgrade admits every leaf with an unknown attachment, and the old triggers' log has none. So a leaf that holds a departed one's keys stays live, and the barrier holds only starts.
0.5.0's check of keys after late deletes is gone.

**Remedy, seen to work:** `resnapshot --fresh` of the table's present partitions, once they are live. **A fix** would have the upgraded leaves of a family leave and join again if any of its leaves departs before its attachment is known.
There is no marked test, as that needs an old release's topics.

### 2. The upgrade leaves leaf-only keys as they were

Under 0.5.0:

```sql
CREATE TABLE lk (id int, v text, p int) PARTITION BY LIST (p);
CREATE TABLE lk_1 PARTITION OF lk (PRIMARY KEY (id)) FOR VALUES IN (1);
CREATE TABLE lk_2 PARTITION OF lk (PRIMARY KEY (id)) FOR VALUES IN (2);
INSERT INTO lk VALUES (1, 'a', 1);
```

Upgrade and start. Then `INSERT INTO lk VALUES (1, 'c', 2); DELETE FROM lk WHERE v = 'c'`. The keys are still `{"id":1}`, and the sink loses `'a'`.
The live lanes are not started again, so they keep their old captures. `resnapshot --fresh` of both leaves deletes the old keys and brings `__dbz__physicalTableIdentifier`. No marked test.

### 3. A detached partition whose topic a pattern gives

Suspected in a review, and confirmed here. With `[tables."public.t_*"] topic = "x"`: detach `t_1`, create `t_3` with its range, insert one of its keys, wait until all is live, and drop `t_1`. The sink loses the row.
The pattern still matches the detached table, so it stays in the topic, outside the family.

### 4 to 6. DDL that a new epoch does not see

Kill the nodes, delete `lab._checkpoints` or `lab._catalog`, run the DDL, start a node, and run `new-epoch --yes` once it has stopped.

| | DDL | what stays | cause |
|---|---|---|---|
| 4 | `ALTER TABLE t DETACH PARTITION t_1`; or an attach, or a new name for the root | All of the table's rows, in the topic that it left, though `new-epoch` lists it as emptied. Also in `json`. Attaching it again did not remove them. | The old lane is blank, so `LaneOutput.empty` finds nothing to do at the move's `Retire`. |
| 4 | `DROP TABLE t_1` | Its rows, in the root's topic | By design a table that is gone keeps its records. But a sink's table is the root, which is not gone. |
| 5 | `ALTER TABLE p DROP CONSTRAINT p_pkey, ADD PRIMARY KEY (v)`, on a plain table | Every old key | A blank lane makes its deletes with the present key: `{"v":…}` for a record that had `{"id":…}`. Only other *columns* stop it. |
| 6 | `DROP TABLE p`, and after the epoch a new `p` | The old rows beside the new, with `on_drop = "delete"`. `json` gets its truncate. | The tombstone says that rows were left, so the namesake takes them for kept. |

`OpenBugsOfKeyedSinksIT` shows 3 to 6. Emptying the sink before the command should avoid 4 to 6, as all present rows are then emitted again. That was not run.
A keyless `debezium` table also has each row twice after a new epoch, in a sink that ignores `fresh_seq`. The manual says so.

## What held

| what | how | result |
|---|---|---|
| Partitions | 16 migrations: detach (also concurrently), drop, drop and create under one name, exchange, split and merge, swapped and changed names, a truncated, dropped or exchanged `DEFAULT`, new columns, a detached subtree, `partitions = 2`, a renamed root whose name is reused. Each reused old keys where it could. Run live, with a kill a second later; with the node down; and in a gap. | Every topic equal, and no key in two Kafka partitions. Outside the gap, 172 of 172 events came once, with no gap. |
| The same, before `new-epoch` | | 9 of 16 equal. The other seven are find 4. |
| Random partition DDL | 197 migrations in 75 s on six roots (two with two lanes), beside a writer that inserts, deletes and moves rows. Two nodes, three kills. | All 28 topics equal, and 2,764 of 2,764 inserts came once. Three leaves announced a gap, whose cause was not traced. |
| Parking | 26 tables in `debezium` and `json` with a refused record. While parked: `TRUNCATE`, drop, drop and create, rename, new columns, a kept drop, two lanes, a leaf's drop, detach and split, a kill, and `--fresh`. Then the limit was raised. | All equal. Only the two tables that were given `--fresh` had a gap. |
| Rows over 32 MiB | 34 and 40 MB, in both formats and with no key: a change of key, a new column, an update of another column, a new copy, `TRUNCATE`, a kill | `verify` exact. The blobs were not fetched. |
| Kept rows | A default, a change of type or a `TRUNCATE`, then a drop once live; a dropped and a detached leaf; namesakes; a new epoch afterwards | All stayed. |
| The truncate event | Half of the topic deleted, then `TRUNCATE`, a drop, or a new default on a keyless table | All equal. |
| New tables | Nine ways in two formats, live and with the node down: savepoints, a prepared transaction, renames, `SET SCHEMA`, `REPEATABLE READ`, a `DO` block, drop and create | Eight were equal, and only the one with a `TRUNCATE` had a gap, as documented. The ninth, of a role that owned nothing at set-up, failed for its grant, with the remedy. |
| A new epoch, otherwise | Swapped tables, a compacted topic, two lanes, a renamed leaf, a kill three seconds after the command | Equal. |
| The upgrade from 0.5.0 | Over 200 tables, one paused and one stopped for its schema, after a kill. The 16 migrations and 8 of plain tables in both formats: under 0.5.0, in the stop, after the script, and after the start. | Equal but for finds 1 and 2. After the script, 260 of 260 events came once. Before it, tables that were renamed, swapped or made again lacked events, and had gaps. |

**A wrong guess.** A leaf that takes the name of one from before a new epoch might delete the keys which the topic shows under that name, though a sibling now has them. It deleted none, which is find 6.

## Not tried

A real restore of the source or of Kafka (each lost history was a deleted topic), `on_lost_history = "restart"`, several brokers, `arrow`, a stock sink, denied topics, large tables,
a drop during a kept table's copy, parked records at a new epoch, and upgrades from before 0.5.0.

## The record against the promises

A second tester, a model that wrote none of the code, recorded what writers sent and consumers got, with 3 nodes and 3 brokers at 120 to 150 transactions a second. The largest table had 20,000 rows.

| commit | faults | migrations | records | result |
|---|---|---|---|---|
| 8427b204 | 7 and a restore | 56 | 289,823 | both finds below |
| 8427b204 | 24, of which 11 were commands and transactions | 0 | 299,992 | held |
| bf5b4aff | 16 | 105 | 295,667 | held |
| e310445d | 15 and a restore | 64 | 313,175 | the first find only |

- **A keyed `debezium` partition that has moved into a `{root}` topic gets no deletes at `new-epoch`.** A sink by key kept 329 rows that the restore had undone, and `verify` exited 0.
- **Under `on_drop = "keep"`, `DETACH` followed at once by `TRUNCATE` or `DELETE` reaches the kept rows,** with no fault. None of 50 was left in three cases of four.
- Not explained: after one broker's pause, two followers stayed out of sync for 120 s and lag was 8 to 15 s, on a loaded machine. Later runs left that fault out. And parked records once followed 26 to 34 s after their topic was mended, amid other faults.
- Not tried: failover, a lost slot, losses in Kafka, power loss, compaction, and any scale.

## The main job

`./tidemark trial --rate 15000 --control-seconds 20` (4,003 tables, 5.3 million rows) on a virtual machine of 32 cores, with the commits in turns. All six runs were exact.
Every table was live after 121, 64 and 67 s with 0.5.0, and after 79, 71 and 70 s with 51489502. The first run of each waited for the host's CPUs. A slowdown of about 6% is neither shown nor ruled out.
