# New tables and swaps (class N)

**Invariant.** From its creating transaction on, every included table has a lane that takes its events or shows an open gap.

## The problem, and how we knew

Only a partition's birth was in the log. Any other table was found by the coordinator's list, failed for want of its replica identity, and had a gap from 0
(known issue 37). One that came and went between two lists left no trace (22). A shadow table lost its events at the swap, or left the name empty
(`year/swap-of-live-tables-loses-events`, `field/shadow-table-swap-empties-table`). Publishing from the trigger had been [built and undone](bugs/new-table-let-secrets-out.md),
because the missing identity was all that held a copy of a secret back. The gates now do that.

## The mechanism

An **arrival** is a table taking a selected name. `arrivals.sql` fires at `CREATE TABLE` in each form, a rename, a move, a schema's rename, `SET LOGGED`, `ATTACH` and `GRANT`.
It sets the identity, publishes the table if the role may read it, and announces it either way. It acts only under a lock that shuts writers out, so no transaction can hold
unlogged writes, and the lane needs no joining phase. The relay turns the announcement into `Mark.Created` or `Mark.Blocked`. Events go to `early`, which exists already,
so the relay never waits for a topic, and a table that is dropped at once never gets one.

The announcement says what the table has been through: nothing, another name, or unlogged writes. *Wrong guess:* that one bit, "late", would do. A `GRANT` to an empty table
must erase the open gap, and a rename is not late either. So a table that was blocked, written, and renamed away and back would have lost its gap.

## Which tables was a GRANT for?

PostgreSQL gives a trigger no object for `GRANT`.

| option | verdict |
|---|---|
| Look at every unpublished table | Costs what `REVOKE` did in 0.5.0: 2.5 ms with 4,000 tables, 22 ms with 40,000. |
| A list of waiting tables in a session setting | Misses a grant from another session, and is quadratic in a restore. |
| Parse the command's text | Blind in functions. |
| Publish at creation whatever the grant, and let the relay hold the rows | Has events even before the grant, but fails open. |
| **The 500 newest relations, and further back while that finds any (chosen)** | 1 ms at either size, and no state. One `GRANT ON ALL TABLES` found all of 4,000. |

`GRANT` locks nothing, so the trigger must take a lock of its own, which lasts to the commit. It does so only for a table that was never written or that this transaction made.
Any other has a gap already, and a long migration must not hold up its writers. The coordinator publishes that one.

## Default privileges

The script runs `ALTER DEFAULT PRIVILEGES` where the patterns take a whole schema and no table there has column grants. That says for future tables what the script says for present ones.
Elsewhere the line is a comment, as PostgreSQL cannot limit it to a pattern. Only offering it everywhere would have left the first new table of most pipelines failed. The trigger still grants
nothing but a partition's copy of its table's grant.

## Cost

Medians of 40, in ms, on PostgreSQL 18 with no fsync, on a machine that eight others shared. One run each. The tables are published.

| command | no triggers | 0.5.0: 4,000 | 40,000 | now: 4,000 | 40,000 |
|---|---|---|---|---|---|
| `CREATE TABLE`, readable | 1.4 | 2.0 | 2.2 | 7.4 | 6.6 |
| the same, excluded | 1.1 | 1.5 | 1.3 | 2.5 | 2.3 |
| the same, temporary | 0.3 | 0.8 | 0.6 | 1.2 | 0.9 |
| `GRANT` that publishes | 0.2 | 0.3 | 0.2 | 4.8 | 4.6 |
| other `GRANT` | 0.2 | 0.2 | 0.1 | 1.2 | 1.1 |
| `ADD COLUMN` | 0.2 | 3.9 | 3.8 | 4.4 | 5.0 |
| a swap by two renames | 0.3 | 4.3 | 3.7 | 10.6 | 10.3 |

Within one transaction the cost is not flat: 1,000 tables took 13 s and 4,000 took 108 s, against 0.8 and 4.8 s with no triggers. The time was in the functions that have an exception block,
as ending a subtransaction is slow once a transaction has touched many relations. Saving three of its eight subtransactions made no difference that one run on that machine could show. Most of the rest belong to the nested `ALTER TABLE`, whose triggers cannot be skipped by any sign that a user could not forge.

### Large transactions, again

`perf` showed why: each subtransaction's end walks the transaction's pending files, locks and relations (`AtSubCommit_smgr` 14%, `LockReassignOwner` 11%, `AtEOSubXact_cleanup` 10%). So fewer is not enough, and there must be none.
After a hundred tables have been taken in with no error, the triggers run the same code with no exception block. Nothing is skipped, so a forged sign only fails its own transaction. The price is that a later error fails the migration.
That alone took 1,600 tables from 19.1 to 15.3 s. `LockReassignOwner` stayed, as it also runs when a cursor with many locks is closed, so two loops lost theirs. That step was not timed by itself.

One run each, on PostgreSQL 18, at a load of up to 170 on 32 cores. The last two rows are medians of 21.

| | no triggers: 400 | 4,000 | before: 400 | 4,000 | now: 400 | 4,000 |
|---|---|---|---|---|---|---|
| All tables in one transaction, s | 1.0 | 6.7 | 4.6 | 83 | 3.7 | 35 |
| `REVOKE`, ms | 0.1 | 0.1 | 0.4 | 1.6 | 0.3 | 3.0 |
| `DETACH` and `ATTACH` among that many partitions, ms | 2.1 | 22 | | | 15 | 59 |

**Not fixed:** the last two, whose code is as before. PostgreSQL names neither a `REVOKE`'s tables nor the partition. Its own `ATTACH` and `DETACH` grow with the partitions too.

## Tables that nothing announced

Two cases had neither events nor a gap: a rename under the triggers of 0.5.0, and a trigger that failed. Both now leave a fact in the journal.

| option | verdict |
|---|---|
| `upgrade` opens every shard's gap | Also covers a table that comes and goes under the old triggers, but gives every upgrade a gap. [Added later](upgrade.md#tables-that-the-old-triggers-missed). |
| The relay takes each old definition for an arrival | Has events, but renumbers the entries of a transaction that an old relay journaled in part. |
| **`Mark.Named` at the commit, for a routed table under a new name (chosen)** | The new name gets a lane and a gap. Relays that disagree leave out the same number. |
| **A failed trigger logs relation 0, or its command fails (chosen)** | Every shard opens its own gap until a roll call, and every free name's lane counts as missing. |

*Wrong at first:* the relay asked at the commit whether the name was new, when a drop in that transaction had ended the route. 300 seeds passed, and the test on real processes failed.

A `Watch` carries its list's token, as a `Retire` does, so one that is older than a rename claims nothing. A pipeline is new until the coordinator has placed a table, whatever the relay has.
A `TRUNCATE` with no place in its table's topic goes to `early`. `check --sql` refuses to replace an earlier release's objects before `upgrade` has run.

## What failed on the way

- `selected()` tested `exclude` only through `pg_partition_ancestors`, which is empty for a plain table. Every excluded table was published. The first test found it.
- The script's own grants fired the trigger, and each looked again at a hundred unpublished tables.
- `ATTACH` set the full identity again on a table whose owner had just taken it off. It now acts only where there is a grant to copy, as before.
- The simulator showed that a lane which has heard of no table cannot take its name for vacant after a lost history. The mark now says so (`afterALoss`), and carries the base for `seq`.
- It also showed that a table which is born within a gap, and replaced before the next list, has changes after that gap's end. So the shard's own gap (45) stays open until a roll call finds nothing absent.

`year/ordinary-migrations` calls the gap of a `CREATE TABLE AS` needless if its name has been used before. In 0.5.0 that name had no lane, so the rows were missed in silence. The copy of `year_check.py` accepts that one gap
of that one table, and only if all that it holds is the inserts of the transaction that ends it. It also accepts the gap of the table that is filled while unlogged, which now begins at its creation and not at 0, if no logged change is in it.

A lane used to announce a gap if its table was renamed, written to and altered again before the old name retired, as the new name might never get a lane. The acceptance trial then showed that gap
for the interim name of a swap. The new name has a lane from the rename now, so that rule is deleted.

## What still polls, and why

The roll call stays. The log does not have the tables of a first start, of a wider `include`, of a gap, of hidden DDL, or of the bench's store, and consumers of 0.5.0 rely on `roll_call` for all of those.
A mark after each such cause would need a saved flag in every merger, which is no less code. `CatalogSight` matters more now, as a lane hears of a table before any list can show it.
`StartMarkGuard` lost its guess at which tables were the first (42): the catalog's record says so.

## What remains

- **Of 37:** the rows of `CREATE TABLE AS` come in the copy and not as events, because PostgreSQL writes them before any trigger can publish the table; and a table that waits for a grant or
  behind an exclusion has a gap, because it cannot be both held back and captured.
- The relay still reads the whole journal at its first placement.
