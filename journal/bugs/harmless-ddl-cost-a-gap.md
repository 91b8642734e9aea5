# Harmless DDL cost a gap

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** `ALTER PUBLICATION … OWNER TO` cost every table a gap. A `REVOKE` on one table cost another its last events, if the transaction dropped that one.

**Cause.** The guard is a hash of the catalog rows' versions, which any command changes. A revocation was taken to concern every table that the commit could no longer judge.

**Fix.** If a command finds the publications in order and leaves them so, the trigger records that the new hash stands for the old. A drop after a revocation names the tables whose grants are whole and untouched.

**Still open.** These were argued, and not tried.

- `ALTER EVENT TRIGGER` and `REASSIGN OWNED` fire no trigger. A new owner leaves the same trace as a trigger that was off meanwhile, so there is no evidence that the log is whole.
- Each open transaction that publishes a table locks one of 33 publications, and the relay must name them all in advance. The changes that a 34th makes itself have no events.
- After a right has gone and come back, the gap lasts until a node has seen that, and not only until the `GRANT`.

**Test.** `TamperingIT.aNewOwnerOfThePublicationCostsNoEvent` and `UnlockedArrivalsIT.aRevokeCostsAnotherTableThatIsDroppedNoEvent`.
