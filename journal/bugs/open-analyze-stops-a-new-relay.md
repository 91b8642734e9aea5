# An open `ANALYZE` keeps a new relay from starting (open)

**Found by** an outside tester of the latest fixes.

**Seen.** After one `resume`, a restarted node emitted nothing until that transaction had committed. 0.4.0 does not have this.

**Cause.** The last request's row stays until the next caller, so each new relay asks for an `EXCLUSIVE` lock on the table of requests, which conflicts with that of `ANALYZE`.

**Not tried yet.** Taking the lock only if a row has yet to be confirmed, or taking turns by a row lock.

**Test.** `KeptRequestsIT.anOpenAnalyzeStopsNoRelay`, marked as a known issue.
