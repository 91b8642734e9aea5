# A migration of very many tables was slow, or ran out of locks

**Found by** an outside tester of the fixes to DDL and exclusions.

**Cause.** [The claims on types](type-changed-while-it-joined-a-table.md) took one advisory lock for each pair of a type and a table. And each command read `pg_locks`, which holds the migration's own locks, so the time grew with the square of the tables.

**Fix.** After 32 pairs, a transaction claims one of 64 groups of types, for all the tables that it has locked. Every claimant also shares one lock, and `pg_locks` is read only if another transaction has that one.

**Cost.** If a label is renamed or a composite is changed while such a migration is open, all the migration's tables may be copied again. A migration that overlaps another one's claims still reads `pg_locks` for each command.

**Test.** `WideMigrationIT`. Before the fix, its 300 tables took 900 locks and 300 reads. Adding three enum columns to each of 1,000 captured tables now takes 2.5 s, and to 4,000 takes 11 s.
