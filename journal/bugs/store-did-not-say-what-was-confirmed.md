# The store did not say what a relay had confirmed

**Found by** an outside tester of the operator's tools.

**Seen.** With the store as the source, a restore of Kafka's disk passed for lost log, and 129 seqs were given to other content. And a store that restarted after its log had expired was taken for a restored one, which cost every table a `truncate`.

**Cause.** Both verdicts rest on the last position that a relay confirmed. The store had only a cursor, which also moves when it is made or has expired, so its tail reported none.

**Fix.** The store keeps each cursor's last confirmation apart from its position, and the tail reports it.

**Wrong guess.** That the store forgets `expireLog` when it restarts. It does not.

**Cost.** One more field in the file `cursors`. A cursor from 0.4.0 has no confirmation until a relay makes one. A copy of the store's folder has the confirmations too, so one that is restored, written to past the old position and then expired gets a gap from its last confirmation and a repair, not a `truncate`.

**Test.** `StoreSourceTest`.
