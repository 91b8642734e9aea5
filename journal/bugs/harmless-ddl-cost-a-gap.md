# Harmless DDL cost a gap

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** `ALTER PUBLICATION … OWNER TO` cost every table a gap. A `REVOKE` on one table cost another its last events, if the transaction dropped that one.

**Cause.** The guard is a hash of the catalog rows' versions, which any command changes. A revocation was taken to concern every table that the commit could no longer judge.

**Fix.** If a command finds the publications in order and leaves them so, the trigger records that the new hash stands for the old. A drop after a revocation names the tables whose grants are whole and untouched.

**Still open.** These were argued, and not tried.

- `ALTER EVENT TRIGGER` and `REASSIGN OWNED` fire no trigger. A new owner leaves the same trace as a trigger that was off meanwhile, so there is no evidence that the log is whole.
  In the second history, an excluded column can have swapped names with a captured one, been written, and swapped back. To read on would emit it. A trigger that watches the others would only move the case to itself.
- After a right has gone and come back, the gap lasts until a node has seen that, and not only until the `GRANT`. What is written in between must stay out in any case.
  `GRANT` does not name its tables, so each one would have to search all that are published. A node may also have unpublished the table by then, and to take it in again would shut its writers out at the commit.

**Test.** `TamperingIT.aNewOwnerOfThePublicationCostsNoEvent` and `UnlockedArrivalsIT.aRevokeCostsAnotherTableThatIsDroppedNoEvent`. `TamperingIT.aHarmlessChangeToATriggerCostsNoEvent` is marked, and a grant that comes back is [a limit](../limits.md).
