# Two relays each opened a WAL sender

**Found by** a test that failed now and then under load: it saw 7 connections against a limit of 6.

**Cause.** Relays take turns by an advisory lock. One that failed to get it went on if no relay held it, so that another user could not keep it out. But the holder could let go between the try and that look, and a third relay then took the lock.

**Fix.** It goes on only if it sees that another user holds that very lock.

**Wrong guesses.** That `pg_stat_activity` is no snapshot of one instant: 70,000 samples of a plain role never passed its limit. That a relay had been paused while it connected: the two WAL senders began within 6 ms.

**Cost.** None.

**Test.** `ConnectionLimitIT.noSampleSeesTooManyThoughEveryoneConnectsAtOnceAndNoRelayCloses`, which failed in 5 of about 450 runs on a loaded machine, and in none of 500 with the fix. `anotherUserWhoHoldsTheRelaysLockDoesNotKeepItOut` guards the way round.
