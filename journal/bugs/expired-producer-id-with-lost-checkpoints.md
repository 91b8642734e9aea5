# An expired producer id together with lost checkpoints

**Found by** a reading of the simulator, which kept the two faults apart.

**Suspected.** Only a checkpoint names the last owner's producer id. Without it, a successor under a new id does not wait for that owner's plain batches.

**No bug.** An id expires only when it has had no commit for `transactional.id.expiration.ms`. Plain batches are allowed only where that is longer than the lease and an idle connection together, so by then the old owner can send none. With transactions, the coordinator refuses the old id.

**Test.** The simulator now lets an id expire whenever it has been idle that long, beside every other fault, and `EXPIRE_PRODUCER_ID` brings that about.
