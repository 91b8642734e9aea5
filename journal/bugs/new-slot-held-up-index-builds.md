# The making of the slot held up index builds

**Found by** a review of what Tidemark holds.

**Seen.** While the first relay waited for an open transaction, `CREATE INDEX CONCURRENTLY` waited for the relay until its timeout.

**Cause.** The slot was made by a function in a query, and a query has a snapshot.

**Fix.** It is made by the replication command, which has none.

**Test.** `NewSlotIT.theMakingOfASlotHoldsUpNoIndexBuild`.
