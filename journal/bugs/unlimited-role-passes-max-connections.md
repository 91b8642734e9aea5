# A role with no limit can pass max_connections (open)

**Found by** a review of the manual against the guarantees.

**Seen.** As a superuser, a command and a test connection both took the one spare place.

**Cause.** PostgreSQL limits no superuser, and the set-up script limits no role that the application may share.

**Why it stays.** A connection must exist before it can count the others, and commands run with no coordinator to ask. Only the server can refuse one before it counts.
[The options](../connection-limit.md) have not changed. Refusing such roles would stop pipelines that follow the manual.

**Test.** `ConnectionLimitIT`, expected to fail.
