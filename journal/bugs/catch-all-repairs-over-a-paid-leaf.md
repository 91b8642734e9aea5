# A catch-all's repair deleted a sibling's row after the loss of one shard

**Found by** the simulator.

**Seen.** Two of a family's three shards started blank. A leaf paid its debt and was copied, while the catch-all's lane in the third shard still had old rows. Its repair then deleted a key that the leaf had just emitted.

**Cause.** Only a leaf that is not admitted waited for a lagging catch-all, and the start that pays a debt admits it without that wait.

**Fix.** In `FamilyBarrier`, a leaf that is about to be copied afresh waits too.

**Cost.** A fresh copy of a leaf waits while its family's catch-all is repaired.

**Test.** `FamilyBarrierTest.aNewLeafWaitsForACatchAllThatWasAdmittedOnlyToPayADebt`.
