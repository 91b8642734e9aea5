# A `GRANT` or a schema's rename held writers up until its commit

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** An insert waited 5 s behind a migration that had granted a new table, or had renamed an excluded schema to an included name. Neither command locks a table by itself.

**Cause.** The trigger took a lock that shuts writers out, so that none could write unlogged and commit later. A lock lasts to the commit.

**Fix.** The table is published at the command, under a lock that only DDL and vacuums wait for. The commit then waits up to half a second for open writers (unlocked.sql).
`ALTER TABLE` would need an exclusive lock for the full identity, so a superuser's trigger writes that field of `pg_class` itself, and the flag of an identity's index. If a granted table has pages at the commit, the log says that its arrival was late, which is a gap.

PostgreSQL looks for a deadlock once in each wait, and fails the session that looks. So the commit stops waiting just before any session's look is due (locks.sql).

**Tried.** At first the commit locked a schema's tables in a fixed order, and never got them from four writers that went the other way. It now begins with the table at which it last failed. Taking the table in only at the commit would lose the events of the migration's own later writes. Keeping the identity when a writer outlasts the commit is unsafe by reading: that writer goes on logging keys alone, and they would be decoded as whole rows.

**Cost.** Writers of such a table can wait half a second at the commit. A transaction that grants an older, empty table and then fills it has all its events, but now a gap too: nothing shows whether another session has inserted and deleted a row meanwhile.

**Still open.** Writers that lock two such tables in both orders outlasted the commit in about half of the runs. None of them failed, and a node took the tables in, with a gap. With an administrator who is no superuser, a schema's or a parent's rename still locks the table until the commit.

**Test.** `UnlockedArrivalsIT`: `anUncommittedGrantHoldsNoWriterUp`, `anUncommittedSwapHoldsNoWriterUpWhateverTheIdentity`, `anUncommittedSwapHoldsNoWriterUpAndLogsItsOwnWholeRows` and `aWriterThatWaitsForTheMigrationIsInNoDeadlockWithIt`. `PlainAdministratorIT.anUncommittedSwapHoldsNoWriterUp` is marked.
