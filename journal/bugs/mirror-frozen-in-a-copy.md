# A mirror that froze inside a `COPY` kept its turn

A second mirror is to take over when the first has been silent for a minute. That rested on `idle_session_timeout` and `idle_in_transaction_session_timeout`.
A connection inside `COPY FROM STDIN` is active, so neither applies, and the kernel of a stopped process still answers keepalives.

It was found by reading, when a first load began to keep one `COPY` open for a whole transaction. Before that, a load spent much of its time inside one.

The waiting mirror now watches the holder of the lock in `pg_stat_progress_copy`, and ends its connection if that has waited a minute for rows and got none (`StalledCopy`).
A holder that is alive but has nothing to write runs a statement twice a second, which ends its `COPY`. One that is ended by mistake loses only what it has not committed.

A real mirror was stopped with `SIGSTOP` inside a `COPY`. Before the fix, the second still waited after 100 s. With it, the second stored rows after 73 s, the first waited its turn when woken, and `verify --target` found 3 million rows exact.
