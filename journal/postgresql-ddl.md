# Following DDL in PostgreSQL

## The problem
`ADD COLUMN … DEFAULT`, `ALTER COLUMN … USING` and renaming an enum label change what rows look like
and log no row. `SchemaChangeIT` runs 50 statements and holds what the log says about each against
reads from before and after it.

## Options
- **Poll the catalog.** Too late: changes made after the DDL are emitted before the poll. Useless
  while every node is down.
- **A trigger with a table of known definitions.** It could compare old and new exactly. But two
  DDL transactions would wait on one row, and above `READ COMMITTED` one of them could fail. It
  would also put rows into other people's `FOR ALL TABLES` publications on every DDL. Not built.
- **A trigger with no state (chosen).** It logs the new definition and a cause. Whether a column is
  new is guessed from its catalog row's `xmin`. The guess errs only towards a needless copy; the two
  known cases are in docs/schema-changes.md.

## What it took
- `pgoutput` streams a message under the top transaction's id, so a DDL that is rolled back to a
  savepoint inside a large transaction would still be announced. The message names its own
  subtransaction, which the trigger finds in `pg_locks`.
- No event trigger fires for commands on event triggers. So each mark compares the `xmin` of the
  triggers' and the publication's catalog rows with those seen when the slot was made. That catches
  a trigger that was disabled and enabled again while no node ran. Nobody can say where in the log
  that happened, so the slot is replaced, and the ordinary repair after a gap does the rest.
- The planner's generic plans for the catalog queries scanned whole catalogs. With 4,000 tables,
  describing all of them took 9.8 s and an `ALTER TABLE` 5 ms. With hash and merge joins off and
  one lookup rewritten, 1.3 s and 0.6 to 1 ms (71d19ee; `PostgresCosts tables`, on a shared machine
  at load averages of 107 and 74, so only the order of magnitude holds).

## DDL that fires no trigger
From 17 a superuser can `SET event_triggers = off`. A rewrite then left the output wrong for good.

- **Look at `pgoutput`'s relation messages.** They are sent again after any invalidation, `ANALYZE`
  included, and never for an idle table or a renamed label.
- **Keep the last announced state in a table.** Its rows would reach other people's `FOR ALL TABLES`
  subscribers. An unlogged one would forget at a crash. Both need the DBA to run a new script.
- **Log fingerprints, and let the merger compare them (chosen).** The state is in the checkpoint, and
  nothing in the database changes. They travel in heartbeat marks, where the first release ignores
  them, so nodes can still be upgraded one at a time.

One hash of the catalog rows' `xmin` would not do: a harmless command that is announced would have to
reset it, and would hide a silent one before it. So the comparison is by meaning, and knows nothing of
what was announced. `SchemaChangeIT` holds it to the triggers' verdict on each statement.

### Why records in between can still claim `exact`
Hidden DDL leaves nothing in the log, so a record can be vouched for only by a later look at the catalog.

- **Hold each record until its table's next fingerprint.** With 4,000 tables that is 8 s, against a promised 5.
- **Send it at once, without `exact`.** The flag would then be false on nearly every change of a live table.
- **Look at the catalog whenever `pgoutput` sends a relation again.** The relay has no connection for that, two
  relays could journal different things, and it would miss an idle table and a renamed label.

None was built. What can be known beforehand is refused: `event_triggers = off` for the server, the database or
any role. What is left takes a superuser who turns the triggers off by hand.

## A wrong guess
We took "copied again" to cover a swap of two tables. The checker found that writes to the incoming
table, between the swap and its capture, were in neither its topic nor `early`, and nothing said so.
They cannot be had, as the table was not yet published. The lane now reports that stretch as a gap.

## Routine DDL
A wider `varchar` was copied again only because shapes and fingerprints compared types with their limits.
PostgreSQL rewrites the table whenever a new limit could change a value, and both the triggers and the
fingerprints see a rewrite. So the limit is now left out of both comparisons. A decimal's scale and a
time's precision stay in, as they decide the `debezium` encoding.

For fingerprints there were three ways. Changing the column's hash would have had every table copied again
at the upgrade. Resetting it on an announced change races with a fingerprint taken just before. A second
hash, which older fingerprints lack, has neither fault and costs eight bytes a column.

`ADD COLUMN … DEFAULT` on a `debezium` table was a repair already, but a delete, a tombstone and a read for each
row. Pairing them in the codec would leave a hole in `seq`, so the merger pairs them: 20,001 rows now give 20,001 updates.

## The triggers' cost on an idle machine

The aim was under 0.5 s at 10,000 partitions, and the first figures came from a busy machine. On an
idle one with 4 cores, in two runs, the triggers took 0.40 and 0.68 s for `ADD COLUMN`, 0.49 and 0.44 s for
`DROP COLUMN`, and 1.44 and 1.33 s for a rewrite. So the load was not the cause, and the aim is missed for a
rewrite and only just met for the rest.

[partitions.md](partitions.md#no-trigger-for-each-partition) says what was done about it.

## Details, as built

### DDL and set-up

| operation | Tidemark's share |
|---|---|
| Publishing and describing 4,000 tables | 3.4 s |
| An `ALTER TABLE` of an ordinary table | 3 to 5 ms |
| A `CREATE TABLE`, or a rename, among 4,000 or 40,000 tables | 5 to 6 ms, and about 25 ms each if one transaction creates 4,000 |
| A `GRANT`, likewise | 1 ms, or 5 ms if it publishes a table |
| A new partition, or `DETACH PARTITION`, on a table that has 10,000, each with 12 columns | 0.05 to 0.09 s |
| Adding, dropping, renaming or altering a column of that table, or dropping its key | 0.27 to 0.42 s, of 0.8 to 2.6 s in all |
| `DROP TABLE` of that table | 0.29 to 0.34 s, of 21 s in all |
| A rewrite of it by `ALTER COLUMN … TYPE` | 0.48, 0.44 and 0.41 s, of 17 to 23 s in all |
| A rewrite of it by a new generated column | 0.55, 0.52 and 0.44 s, of 19 to 21 s in all |

The figures for partitions are those of 0.4.0. The triggers now also test each column's grant, which makes their share of `ADD COLUMN` on 3,000 partitions
about 1.8 times as large. They are the time inside the triggers, in three runs of PostgreSQL 18 on an idle virtual machine with 32 AMD EPYC cores.
About half of it grows with the number of columns. The others are from 18.6 on a shared machine
with 32 such cores, so those times are pessimistic. To take them yourself, run the command below on the
[test class path](../docs/contributing.md#running-a-class-by-hand), with `wal`, `tables` or `partitions 10000`. With `copy` it times the turning of a row of
`COPY` into an image, which takes 0.3 µs of a node's CPU, or 0.4 µs over TLS.

```sh
TIDEMARK_POSTGRES_BIN=/usr/lib/postgresql/18/bin java dev.tidemark.source.postgres.PostgresCosts wal
```

### Needless copies

The triggers keep no state between transactions. Where they cannot tell whether rows changed, they assume so:

- A change to a table's columns, while a prepared transaction has altered one of its types, or their schema or extension.
- A change to a column or an index, `INHERIT` and `NO INHERIT` included, if the table has got a new file since the transaction's first `ALTER TABLE`.
  A file from `TRUNCATE`, `CLUSTER` or `SET TABLESPACE` counts only for a table with no TOAST table. If the triggers' owner may not run `lo_create`, any earlier new file counts too.
- `ADD COLUMN` of a domain with a constraint, for which PostgreSQL writes the table anew.
- A renamed label or a changed composite type, while an open transaction has added or altered more than 32 columns of enums and composites, counting those of tables that it has attached. All tables that it has altered may be copied again.

[Fingerprints](../docs/schema-changes.md#if-the-triggers-are-off) err the same way, about what happens between two of them:

- `ADD COLUMN`, together with `VACUUM FULL`, `CLUSTER`, `TRUNCATE` or `SET TABLESPACE`.
- On a table with no TOAST table, one of those four together with `ALTER COLUMN`, or with gaining or losing a parent. The first `VACUUM
  FULL` or `CLUSTER` after a column was added with a default counts as both.
