# A waiting request was skipped after a failover or a restore

**Found by** an outside tester of the fix for [lost requests](request-lost-in-a-gap.md).

**Seen.** After a failover that lost commits, or a restore, `pause` was run before the nodes started. It never took effect, and every table was read again.

**Cause.** A request was logged again only if the slot had passed over it. But after a fork the relay passes over more, and in a new epoch the mergers pass over all that is older than the relay.

**Fix.** Once the relay knows how much will be passed over, and before it confirms anything, it has the requests up to there logged again.

**Cost.** Such a relay opens one more connection for a moment. If only some shards pass over the log, the others get the request twice.

**Test.** `RequestsInAGapIT.aRequestThatWaitsForANodeOutlastsTheStartOfANewEpoch` and `RestoreDetectorTest.theRequestsThatItPassesOverAreLoggedAgain`.
