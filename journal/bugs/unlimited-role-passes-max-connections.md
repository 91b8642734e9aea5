# A role with no limit can pass max_connections (open)

**Found by** a review of the manual against the guarantees.

**Seen.** As a superuser, a command and a test connection both took the one spare place.

**Cause.** PostgreSQL limits no superuser, and the set-up script limits no role that the application may share.

**Why it stays.** A connection must exist before it can count the others, and commands run with no coordinator to ask. Only the server can refuse one before it counts.
[The options](../connection-limit.md) have not changed. Refusing such roles would stop pipelines that follow the manual.

**Tried.** Counting just after connecting, and leaving if there are too many. That makes the marked test pass, and mends nothing: with a superuser in the test that samples the server, it saw 10 connections against a limit of 6.

**Why no client can do it.** Whoever is granted a place may freeze before it connects. If the place is never given to another, one frozen node keeps a new coordinator out for good. If it is, both may connect.

**A relay that wakes.** The same holds for WAL senders with any role, as PostgreSQL counts none against a role's limit. A relay that froze just before it connected and one that died there leave the server the same state.
The successor must start in the second case, so there can be two WAL senders in the first, until one finds the slot taken.

**A dead node's watchdog** is no such case. It has no client by design, there is one for the whole pipeline, and its place is one of the six that are set aside. `GivingWayIT.manyReadersShareOneWatchdogWhichLeavesWithTheLast` shows that.

**Test.** `ConnectionLimitIT.theLimitHoldsForASuperuserToo` and `theLimitHoldsThoughARelayWakesAfterItsSuccessorHasStarted`, both expected to fail.
