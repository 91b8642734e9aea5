# A read is unguarded if the watchdog is ended while no coordinator runs (open)

**Found by** a review of the journal.

**Seen.** A frozen read, a watchdog that an administrator has ended, and no coordinator: an `ALTER TABLE` then waits for the read without end.

**Cause.** Only a client can start a process in the server, and none is running. The read's own process is blocked on its socket, and runs no code.

**Why it stays.** `pg_terminate_backend` cannot be caught, and whatever ends one watchdog would end a second. The server's only other means are timeouts on the read's connection.
To keep a wait under a second, they would [end healthy scans](../postgresql-blocked-writers.md#who-ends-the-read) at any pause. A reader that is not frozen starts the watchdog before its next statement.

**Tried.** `tcp_user_timeout` and `idle_in_transaction_session_timeout` of 800 ms on every connection. The test passed. But a read that only paused for 2 s, with nobody waiting, lost its connection.
A rate cap or a slow Kafka makes such pauses, and a scan starts over, so a large copy might never end.

**Left to try.** Reading through a cursor in small fetches, with a thread that keeps the connection busy, so that only a frozen node meets the timeout. That replaces `COPY` in every read.
The trigger at the start of DDL could end all reads while there is no watchdog, but `TRUNCATE`, `LOCK` and `VACUUM FULL` fire none.

**Test.** `HeldByReadsIT`, expected to fail.
