# Living beside other publications

## `REPLICA IDENTITY FULL` under someone else's publication
PostgreSQL refuses an update if a publication of the table leaves out part of its replica identity. Under
`FULL` that is any column list, even one with every column, and from 18 any generated column that is not
published. The script of 0.3.0 set `FULL` regardless. `OtherPublicationsIT` has twelve ways to such a clash,
and on 0.3.0 each made the application's `UPDATE` or `DELETE` fail. A row filter never clashes.

Before the script runs, the answer is plain: leave the table alone. The script calls a procedure for each
table instead of holding `ALTER TABLE` statements, because a printed script may be run days later. The
procedure asks once without a lock, so that a refused table is never locked, and once more under the lock.

A clash can also come after capture has begun, as when Debezium makes its publication on its first start.

- **Refuse that DDL.** No write breaks and capture goes on, but a migration fails that works without
  Tidemark. Not built.
- **Alter the other publication.** Its subscribers would get columns that they lack, and halt. Not built.
- **Only take the table out of our publication,** as 0.3.0 did for a virtual column. The writes still fail,
  because it is the identity that breaks them.
- **Give the table a key as its identity again, in the DDL's transaction (chosen).** The table fails in
  Tidemark, with the reason. This needs an exclusive lock that `CREATE PUBLICATION` would not have taken,
  so it waits half a second at most, and after that the DDL fails rather than the writes.

The table's former identity is not recorded, as 0.3.0 did not record it either. The key that fits the column
lists is taken, and the primary key if several fit.

The trigger runs inside the application's DDL, so it first rules tables out by a cheap test. Going through 10,000
partitions beside a publication `FOR ALL TABLES` took 0.31 s without that test, and 0.10 to 0.12 s with it.

## `pg_upgrade` to 18
Versions before 18 have no `publish_generated_columns`, so the upgrade restores Tidemark's publication without
it. Its event triggers are restored last, and fire for none of that.

- **Refuse tables with generated columns before 18.** It would end the capture of tables that work today.
- **Make `pg_upgrade --check` fail,** with a `regproc` column in our schema. It would also stop the
  upgrades that a managed service runs by itself, and those to versions that have no such problem.
- **Mend it when a node connects, or at the first `ALTER TABLE`.** This was built first, and stays as a second line. Alone, it
  left updates failing from the new server's start until a node had connected.
- **An object that the dump leaves out.** `pg_dump` writes every member of every publication, and a publication cannot belong
  to an extension. A separate publication does not help either, as the check looks at each one that sends updates.
- **An event trigger that belongs to an extension.** The upgrade then follows it with `ALTER EXTENSION`, which fires it. That
  needs an extension of ours on the server, which managed services do not allow.
- **An index expression that is falsely marked immutable.** Indexes are built before publications exist, so it would have to
  create an event trigger, as whoever restores the dump. Not built.
- **A domain's check, run by the restore of statistics (chosen).** `pg_upgrade` 18, which is the first that needs mending, is also the first that
  carries statistics over. It reads each common value with its type's input function, which for a domain runs the check. The
  check does nothing unless Tidemark's publication lacks the option, runs as the owner of that publication, and cannot fail.

We first put the domain in a view's column, and nothing happened: a view's statistics are restored before the publications,
and only those of indexes come in the last pass. The expression index has a second merit, as `ANALYZE` and `REFRESH` evaluate it too.

In real upgrades from 15 to 18.6 with no node, updates failed with the earlier script. With this one they worked at once after
`pg_upgrade`, after `pg_upgrade --link`, and after a plain dump. With `--no-statistics` they worked after `vacuumdb --analyze-in-stages`.

## Where the secret lives
A publication `FOR ALL TABLES` takes every logged table. The state must survive a crash, a promotion and
`pg_upgrade`, and other roles must not be able to read it.

| Place | Why not |
|---|---|
| An unlogged table | A crash or a promotion empties it. |
| A function's body, a comment or a setting of the database | Everyone can read those. |
| Sequences | Eight bytes each, and they ignore a rollback. |
| A large object | It does not go with the schema, `vacuumlo` deletes it, and it breaks `pg_dump` for other roles. |
| A materialized view (chosen) | |

Jobs that refresh every materialized view are common, and a new secret would make the unread log's messages
look forged. So the view's query returns the view's own row if there is one. The accepted guard changes and is no
secret, so it is the view's comment.

Debezium may have copied the old table to Kafka, and marks are now encrypted with the secret, so the upgrade
makes a new one. The old one stays valid for transaction ids below the upgrade's, which keeps the unread log
readable, and saves every table a repair.

## Details, as built

### Other publications

A conflict can also come later. Suppose that `invoices` is captured, and someone runs `CREATE PUBLICATION billing FOR TABLE invoices (id, amount)`.
In that same transaction, an event trigger makes a key the table's replica identity again, and warns whoever ran the statement. The application's
writes go on, and the table fails in Tidemark until you have changed the publication and run the script again. The trigger needs an exclusive lock,
which holds the table's writers up until that transaction ends, so commit it at once. If the lock is not to be had within half a second, the statement fails, and can be tried again.
Both are [known issues](../docs/known-issues.md). If the administrator who ran the script may not alter the table, the statement is refused, and its hint says what to run first.
That covers each table that is published, that the patterns select, or that Tidemark's role has been granted.

A table keeps `REPLICA IDENTITY FULL` when you exclude it or revoke its grant, and nothing records who set that. So the trigger treats any table in this way, captured or not,
when a command concerns that table or the conflicting publication.

### Upgrading PostgreSQL

An upgrade to 18 brings the rule about generated columns to every publication. Tidemark's own publications are corrected while `pg_upgrade` or a
plain dump is being restored, so the application can write at once, even if no node is running. If one of your publications now conflicts, the table
gives way as described above. To capture it again, set `publish_generated_columns = stored` in that publication and run the script.
A table that the patterns leave out is not touched unless Tidemark's own role may read it, so take the full identity back from those that you have stopped capturing.

The correction is set off when the statistics of an index in Tidemark's schema are restored. `pg_upgrade` has none to restore if you pass
`--no-statistics`, or if you have not analyzed the database since an earlier upgrade. In those cases, do one of two things before the application
returns: run the `vacuumdb --analyze-in-stages` that `pg_upgrade` asks for, or start a node. After a dump with `--schema-only`, run the set-up script.
