# A scan and a VACUUM FULL hung every login

**Found by** an outside tester of PostgreSQL.

**Seen.** During a keyless scan, `VACUUM FULL` of another database waited at `pg_database`. Every login to the server queued behind it until the node was killed.

**Cause.** A read describes its table, and looks for the watchdog, inside its transaction, so it kept locks on catalogs to its end. The watchdog read
`pg_stat_activity`, which needs the same locks, and died of its own lock timeout.

**Fix.** A read queries the catalog inside a savepoint, and rolls back to it. The watchdog, and the look for it, call the functions behind the views, and the watchdog has
no lock timeout. The scan now outlasts the `VACUUM FULL`. [The list](../postgresql-blocked-writers.md#all-that-is-held-and-waited-for) has all else that is held.

**Cost.** One more round trip for each snapshot.

**Test.** `HeldByReadsIT`.
