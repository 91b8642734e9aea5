# An open `ANALYZE` kept a new relay from starting

**Found by** an outside tester of the latest fixes. No release has it.

**Seen.** After one `resume`, a restarted node emitted nothing until that transaction had committed.

**Cause.** The last request's row stays until the next caller, so each new relay asked for an `EXCLUSIVE` lock on the table of requests, which conflicts with that of `ANALYZE`.

**Fix.** Callers take turns by locking a view, which neither `ANALYZE` nor `VACUUM` touches. Locking only while a row is unconfirmed was turned down, as `pause` itself would still have waited.

**Cost.** One more object in Tidemark's schema.

**Test.** `KeptRequestsIT.anOpenAnalyzeStopsNoRelay`.
