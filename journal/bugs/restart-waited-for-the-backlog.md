# A restart of PostgreSQL waited for the relay's backlog

**Found by** an outside tester of the operator's tools.

**Seen.** A fast restart kept every writer out for 19 to 111 s, where it took 0.3 s with no node running. It was longer the further behind the relay was.

**Cause.** The server refuses sessions at once, and then waits until its WAL sender has sent all the log. The relay read on, or only pinged while Kafka was down, so the sender never timed out.

**Fix.** A tail that has not kept up for two seconds tries a new connection. If the server says that it is shutting down, the tail hangs up. The slot keeps the rest.

**Turned down.** Hearing it from the coordinator, which needs Kafka. Hanging up at once: a switchover with no copy of the slot loses what was not read.

**Cost.** One short connection every two seconds while the relay is behind. Such a switchover now has a gap over a backlog that the relay would have drained while writers waited.

**Test.** `ShutdownIT`.
