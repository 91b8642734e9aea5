# The mirror called a stale table exact

**Found by** two independent testers (models).

**Seen.** A query had a family `blocked`. The source attached another table and wrote to it. That table stayed `exact` for 15 s at positions whose rows it lacked.

**Cause.** While a group rested after a refusal, the method that gave its members their states returned early. Reading for the like showed that a root also stayed exact after someone dropped one of its partitions in the target, until the next cut.

**Fix.** Publishing a group returns an outcome, and one method gives every name its state from that at every cut. The root of a lost partition is `waiting` from the commit that forgets the partition.

**Cost.** None.

**Test.** `MirrorTablesIT.aTableThatJoinsABlockedFamilyIsNoLongerExact` and `aRootIsNotExactWhileAPartitionThatWasDroppedInTheTargetIsLoadedAgain`.
