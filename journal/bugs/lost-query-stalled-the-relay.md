# One silent connection stalled the relay for two minutes

**Found by** an independent tester (a model).

**Seen.** The packets of the relay's second connection were dropped, while new connections worked. No change came out for 120 s.

**Cause.** The relay asks for its rights on that connection before each commit, with the general time limit.

**Fix.** `AnswerWatch` looks at any query of that connection that has waited for 2 s. If the server says that its backend is idle or gone, the connection is closed, and the relay starts over.
A short time limit was turned down: some of those queries rightly take long, and a restart makes PostgreSQL decode a huge transaction again.

**Cost.** A thread, and a brief connection every 2 s while a query is slow.

**Still open.** If the role has no place for that connection, or `track_activities` is off, the wait is as before. The coordinator's connections are not watched.

**Test.** `SilentSenderIT.hangsUpSoonOnItsSecondConnectionIfThatDiedWithoutAWord`.
