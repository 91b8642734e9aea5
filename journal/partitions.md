# Thousands of partitions, and a new one every day

## Triggers that were quadratic
With 2,000 partitions a writer behind `DROP COLUMN` waited 6 s instead of 0.1. For each partition the
triggers scanned `pg_locks`, which had several rows for each partition, and described it. The aim was
under 0.5 s at 10,000, which is 50 µs each. One description costs about 300.

The steps below were timed with `track_functions`, on 10,000 partitions of 12 columns, on a shared
machine at load averages of 14 to 43. One run each, so only large differences mean anything.

| Step | In the triggers: `ADD COLUMN` | `DROP COLUMN` | A rewrite |
|---|---|---|---|
| One message for each group of alike tables, grouped by a text of their catalog rows | 577 ms | 816 | 86,508 |
| No exception block in the rewrite trigger; grouped by traits; no second look at a changed parent's children | 371 | 379 | 630 |

The rewrite's note was then made an inlined expression, and the trigger for other publications was added.
That code took 0.5 to 1.1 s, and the next section goes on from there.

- **The subtransaction's id.** `pg_locks` once for each command would still be quadratic in a
  transaction of many commands. The `xmin` of a catalog row does not exist after a drop. A row that is
  inserted into an unlogged table and deleted again gives it in constant time, and no publication sees it.
- **Grouping.** For the columns alone, a text for each table took 197 ms, arrays 198, `record_send` 231
  and a hash 153, against 83 for merely reading them. Grouping the catalog rows themselves took 111 and
  is exact, as a row that every table has can be ignored. The cost still grows with the number of columns.
- **Notes between triggers** are settings. A table would have been simpler, but two serializable
  migrations that read it could fail each other.
- **A wrong guess.** We expected the rewrite trigger to be cheap once it only took a note. It took 8 ms a
  call, and that went away with its exception block. Our reading is that ending a subtransaction walks
  the whole relation cache once a transaction has touched many tables. Every other trigger call still
  has such a block, so a transaction with thousands of separate commands pays that for each.

## No trigger for each partition
A rewrite of 10,000 partitions still spent 987 ms in the triggers, on a shared machine: 332 in the `table_rewrite` trigger, 204 in
`give_way`, 198 in `alike` and 126 in `spread`. Each figure here is from one run, at a load average of about 37 on 32 cores.

| How a rewrite is noticed | Its cost | |
|---|---|---|
| The shared handler, once for each partition | 332 ms | |
| A handler of its own, without `SECURITY DEFINER` and `SET` | 236 ms | We had expected a tenth. Between two calls the server rewrites a table, so every call starts with cold caches. |
| That handler, noting only the last table | 143 ms | Wrong if another event trigger rewrites a table of its own. |
| A cursor over `pg_class`, opened before the command and read after it | not built | A user could swap the cursor, and have its query run as the triggers' owner. |
| The new file's number, against the counter of object ids (chosen) | 46 ms | |

The counter is read by making a large object in a subtransaction that is rolled back. If it cannot be read, the triggers err
towards a needless copy.

The trigger that we removed had seen every rewrite by construction, and a review found three that its replacement missed. One was of a partition
newer than the transaction's snapshot, which is now found in `pg_locks`. One came through a foreign parent. And an owner could forge the
note of the counter, which is now signed.

`give_way` read every column of every partition to find generated ones. It now starts from the other publications and the
parent's columns, and takes under 5 ms. `spread` made several index lookups for each partition, and now makes one scan for each step,
which took it from about 120 ms to 60. What is left is mostly `alike`, at about 1.5 µs for each column of each partition. Only a message that
gives the change instead of the new definition could avoid that, and the relay has no earlier definition to apply it to.

On an idle machine every command then took under 0.5 s in three runs, but for a new generated column, at 0.55, 0.52 and 0.44 s. Those runs came before the review's changes.

The work also showed that dropping a parent's primary key was announced for no partition, since it leaves no catalog row to find.

## A new partition from its first row
Three things must happen before its first row: the source must log it, the relay must route it, and a
lane must take it.

- **Publish the parent**, so that PostgreSQL logs every partition by itself. A partition that then lacks
  full identity would have its updates refused, and an excluded one would be logged. Not built.
- **Publish each leaf from an event trigger (chosen).** The command already holds the exclusive lock that
  the identity needs. The trigger learns `include` and `exclude` from a comment, and copies a grant
  that exists, so it widens nobody's access to other tables.
- **Go live at once**, as the table is empty. The relay would have to wait for Kafka to make and vet a topic.
  The first changes go to `early` instead, which needs only a route.

## Several transactions that make partitions at once
We had assumed that two transactions could add to a publication at once. From 15 on, `ALTER PUBLICATION` takes an
exclusive lock on it, so the second waits for the first to end. It gave up after 200 ms, and its partition began with a gap.
A long backfill also kept the nodes from adding any table.

- **Publish the parent as well.** There is no limit and no lock, but PostgreSQL then refuses the updates of every keyless partition
  that lacks full identity: an excluded one, one of another owner, one made while the triggers are off. A parent that is made in the
  same transaction would still need the lock. Not built.
- **Publish at commit,** from a deferred trigger. The lock is brief, but the transaction's own rows are not logged.
- **Insert into `pg_publication_rel`.** It needs a superuser, which managed services do not give.
- **Spare publications (chosen).** The trigger takes the first of 32 that is free within a millisecond. No write can break, as
  only tables with full identity are ever members. The limit is 33 such transactions open at once, each on another parent, since
  PostgreSQL lines up those on the same one. The price is 32 more objects, and a longer undo.

Two things were not foreseen. Before 18, decoding fails at a change that is older than a publication which it was given, so after an
upgrade the spares stay empty until the slot has passed their making, and the relay then connects again. And on 14.23, with 33 names,
the test of 32 open transactions lost 4 to 22 of its 128 changes in most runs, even with every table in the main publication, while a later
pass over the same log had them all. Our reading is that 14 clears a table's cached actions when a publication changes, which can now
happen half-way through the list. It has no lock to avoid, so it is given one name as before. 15 and 18 lost none.

## Forgetting dropped tables
A hundred dropped tables took a checkpoint from 1.4 to 91 KB. A lane cannot simply go: its name can come
back and must not reuse a `seq`, and a consumer that is behind needs to hear how far it came.

- **Keep a small lane for each.** It is still rewritten every two seconds.
- **Keep only the highest `seq` of all.** Every new table would have to begin with a truncate and a jump,
  and `debezium` has no truncate.
- **A tombstone in the catalog, and the last report in `schemas` (chosen).** Both are written once. The
  catalog must know the topic anyway, for `destroy`. A lost catalog gets its tombstones back from `schemas`.

So what is saved, reported, routed or walked each second is flat. A lane whose rows still stand goes the same way. Its tombstone says so, and
a later table of that name begins with a truncate, or in `debezium` with `fresh_seq`.

The client library of 0.3.0 knows a table only while the reports list it. One that was stopped while a table was updated and dropped missed all 100
changes and the `truncate`, with no error. No report can be both flat and complete for it, and a pipeline cannot see who reads it. So one that
an earlier release began forgets nothing until `output.forget_dropped_tables` is set. The same library then got all 100.

## A catalog that stays flat
The catalog's log, and every node's copy of it, still grew by a route, a tombstone and a topic's id for each name. Something must remember each
name, as a returning one must not reuse a `seq`. But `schemas` already does, for consumers.

- **Let old tombstones expire.** A name that came back would start at 1, and consumers would skip its records as resends.
- **Read `schemas` for every new table.** That is in the relay's path each day, and grows with the years.
- **Keep a hash of each name.** It is far smaller, and still grows.
- **A Bloom filter of 128 KiB, and `schemas` on a hit (chosen).** A false hit costs only a read. With 36,500 names, `NameFilterTest` finds fewer than 25 in 500,000. A table takes two, as a review found that another table could otherwise be given its topic.

The coordinator writes a snapshot once 200 tombstones have no lane, keeps the latest 100, and trims the log. The catalog has no fencing, so a snapshot
counts only at the offset that its writer expected, and a route only if its writer had read the latest snapshot. In `CatalogArchiveIT`, 3,600 dropped names
leave under 20 records and at most 200 tombstones, while a second writer loses none of its routes.

What still grows is output: `schemas`, by a few records for each partition, and Kafka's topics unless the partitions share one. `check`, `destroy`, `tail` and `purge`
read `schemas` to find archived tables, and the Java client holds every table that it has met.
