# Writers waited behind a pinned page

**Found by** an outside tester of PostgreSQL.

**Seen.** With a node frozen in mid-read, `VACUUM FREEZE` waited for the page that the read had pinned. A `CREATE TRIGGER` queued behind the vacuum, and inserts behind
that, until the node was killed.

**Cause.** The watchdog follows waits for locks, and a wait for a pin is none.

**Fix.** Tidemark's role cannot see what another role's process waits for. So if a read has sent nothing between two looks, any vacuum of its table is taken to be waiting for
it, and the walk goes on from there. The tester's inserts then waited 0.7 s.

**Cost.** A stalled read is also ended if writers are queued behind a vacuum that is slow for some other reason.

**Test.** `HeldByReadsIT`.
