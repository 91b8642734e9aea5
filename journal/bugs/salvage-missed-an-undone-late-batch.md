# After lost checkpoints, an undone event lay in no gap

**Found by** a developer, who read the code for [the opposite bug](salvage-repeats-an-old-fork.md).

**Seen.** In a scripted test, a former primary's batch landed after the new primary's relay had looked at the journal. Its commit was reported, though the failover had undone it. Then the checkpoints were lost, and the gap began above that commit.

**Cause.** The new primary had all that its relay had found, so no batch named a fork. A running merger compares the two logs itself, but a salvage went only by forks.

**Fix.** If the journal has a later timeline than that of the last reported commit, the gap begins no later than the head that its relay found.

**Cost.** The gap takes in such a late batch even if the new primary has it too.

**Test.** `LostFailoverTest.aSalvageDoubtsALateBatchOfTheFormerPrimary`.
