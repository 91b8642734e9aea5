# A role with no limit can pass max_connections (open)

**Found by** a review of the manual against the guarantees.

**Seen.** As a superuser, a command and a test connection both took the one spare place.

**Cause.** PostgreSQL limits no superuser, and the set-up script limits no role that the application may share.

**Why it stays.** A connection must exist before it can count the others, and commands run with no coordinator to ask. Only the server can refuse one before it counts.
[The options](../connection-limit.md) have not changed. Refusing such roles would stop pipelines that follow the manual.

**Tried.** Counting just after connecting, and leaving if there are too many. That makes the marked test pass, and mends nothing: with a superuser in the test that samples the server, it saw 10 connections against a limit of 6.

**Why no client can do it.** Whoever is granted a place may freeze before it connects. If the place is never given to another, one frozen node keeps a new coordinator out for good. If it is, both may connect.

**Test.** `ConnectionLimitIT`, expected to fail.
