# A read is unguarded if the watchdog is ended while no coordinator runs (open)

**Found by** a review of the journal.

**Seen.** A frozen read, a watchdog that an administrator has ended, and no coordinator: an `ALTER TABLE` then waits for the read without end.

**Cause.** Only a client can start a process in the server, and none is running. The read's own process is blocked on its socket, and runs no code.

**Why it stays.** `pg_terminate_backend` cannot be caught, and whatever ends one watchdog would end a second. The server's only other means are timeouts on the read's connection.
To keep a wait under a second, they would [end healthy scans](../postgresql-blocked-writers.md#who-ends-the-read) at any pause. A reader that is not frozen starts the watchdog before its next statement.

**Test.** `HeldByReadsIT`, expected to fail.
