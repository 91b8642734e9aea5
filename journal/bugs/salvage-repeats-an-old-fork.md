# After lost checkpoints, a gap reached back to an old fork

**Found by** the simulator, in one seed of about 300,000, once its oracle held a restart's gap to the stretch in doubt.

**Seen.** A restart had cost a gap, and the source then restarted again. When the checkpoints were lost, the table's new gap began where the old one had, so it took in changes that had events.

**Cause.** A salvage heeded each fork in the journal, except those of the run that made the last reported commit. That included earlier runs, whose forks were announced long ago.

**Fix.** It leaves out the forks of earlier histories, and those that precede the head which the reported commit's relay found. Those are of earlier runs. A later timeline's fork is always heeded.

**Turned down.** Forgetting the forks that precede the reported commit in the journal. That commit can be in a late batch of the former run, and a fork that was never announced would then be lost.

**Cost.** One more pass over the journal in a salvage.

**Still open.** A fork that first shows, or shows again, after that head is still heeded, as the journal does not say whether its run was earlier or later.

**Test.** `LostFailoverTest.aSalvageLeavesOutAForkThatEarlierReportsHaveAnnounced` and `orOneOfAnEarlierHistory`. `aSalvageHeedsAForkThatALateBatchFollows` fails under the rule that was turned down.
`evenIfALateBatchNamesItAgain` is marked, and shows what is open.
