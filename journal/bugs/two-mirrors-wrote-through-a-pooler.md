# Two mirrors wrote at once through a pooler

**Found by** an independent tester (a model).

**Seen.** Behind PgBouncer in transaction mode, the target had 22,459 rows for 21,475, and called them exact. Even one mirror left its `search_path` to the pool's other clients.

**Cause.** The only fence was an advisory lock, which belongs to a session. The pooler lent that session to the second mirror between two transactions.

**Fix.** Each commit raises a count in `tidemark_mirror.cut`, and fails unless that is the count which it went on from. A count is shorter than the bookmark, and also differs where a commit moves no bookmark.
The connection commits with `COMMIT AND CHAIN`, so it is never outside a transaction, and a pooler cannot lend its session. PgBouncer closes a session whose client leaves within a transaction, so the lock and the settings go too.

**Turned down.** Refusing a made-up process id, as `check` does for the source, would refuse poolers in session mode and proxies, which worked. A lease in a table would make a standby wait a minute after each kill.

**Cost.** One more `UPDATE` for each commit. The session shows as `idle in transaction`, with no snapshot. The mirror's own tables have version 2, which 0.8.0 refuses.

**Test.** `MirrorTablesIT.aMirrorCannotCommitOnceAnotherHas` and `aConnectionIsNeverOutsideATransactionWhereAPoolerCouldLendItsSession`.
