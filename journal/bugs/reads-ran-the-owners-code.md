# Reads and the set-up script ran a table owner's code

**Found by** an independent tester (a model), for an index. The other routes were found by the developer (a model), by going through each statement.

**Seen.** A role made an index on `(id + f())`. Within seconds `f` ran as Tidemark's role, and on a table with 1 GB of TOAST the set-up script ran it as a superuser.
Tests then showed the same through an index's predicate, an exclusion constraint, extended statistics, an operator, `satisfies_hash_partition`, and a view that had taken the table's name.
By reading, a user's cast can be reached too. A `CHECK` constraint was suspected, but its test passed without the fix. `constraint_exclusion` is off all the same.

**Cause.** The planner folds the constant parts of those expressions, and inlines SQL functions, as the caller. A batch of small tables sent its query before it had seen the table's definition.

**Fix.** Batches use `COPY table (columns) TO`, which plans nothing and refuses a view. Any other read first asks for a `Clearance`, and without one offers the table only whole, by the same `COPY`.
A look before the query is not enough, as `CREATE INDEX`, `CREATE STATISTICS` and a schema's rename do not conflict with a read's lock. So a ninth event trigger has them wait for the reads. planning.sql has the protocol.

A second tester (a model) broke the first version twice. DDL kept an exclusive lock until its commit, so two migrations waited for each other, with writers behind them, or deadlocked. And a range type's `subtype_diff` was overlooked.

Turned down, on paper:

- *Refusing such tables unless a risk is accepted.* It would stop ordinary tables at the upgrade, and accepting it opens the hole for all.
- *Reading as the table's owner, through a `SECURITY DEFINER` function.* Tidemark's role would gain the owner's right to write, and the code could still replace the session's prepared statements.
- *An exclusive lock on the table, or on a view of Tidemark's,* which would reach standbys. The first blocks writers behind `CREATE INDEX CONCURRENTLY`. The second ends unrelated scans.

**Cost.** Such a table is read by one connection. On 18 it cannot be read if it has a captured generated column, until its function is the administrator's. Each read has one more round trip, and each query on a standby another.
A schema's rename and `CREATE CAST` end reads that are under way.

**Still open.** On a standby, DDL that is replayed whole between a query's last look and its planning is not noticed. No test reaches that instant.

**Test.** `OwnersCodeIT`, `HugeRowIT.checkLeavesATableAloneWithoutALookIfThatWouldRunItsOwnersFunction`.
