# A commit of millions of rows delays every table (open)

**Found by** the project's own trial of lag.

**Seen.** After a commit of 3 million rows, later commits reached the relay up to 16.9 s late.

**Cause.** PostgreSQL's one decoding process is the limit. With no Tidemark and no network, `SELECT count(*) FROM pg_logical_slot_peek_binary_changes(…)` took 14.1, 12.0 and 13.5 s for
such a commit, which took 7.3 s to write (18, 32 shared cores, load average 45 to 65). A slot sends transactions whole and in commit order, so nothing can pass one.

**Why it stays.** Streaming would start the work earlier, but [can decode wrongly](savepoint-rollback-stopped-the-relay.md), and loses the race with a larger commit anyway.
A slot for each shard would have every sender read and buffer the whole log, and the tables of that shard would still wait.

**Test.** `LargeWritesIT`, expected to fail.
