# After lost checkpoints, a gap reaches back to an old fork

**Found by** the simulator, in one seed of about 300,000, once its oracle held a restart's gap to the stretch in doubt.

**Seen.** A restart had cost a gap, and the source then restarted again. When the checkpoints were lost, the table's new gap began where the old one had, so it took in changes that had events.

**Cause.** A salvage heeds each fork in the journal, except those of the run that made the last reported commit. That includes earlier runs, whose forks were announced long ago.

**Considered, and not built.** Forgetting the forks that precede the reported commit in the journal. That commit can be in a late batch of the former run, and a fork that was never announced would then be lost.
A gap that is too wide is the lesser harm.

**Test.** `LostFailoverTest.aSalvageLeavesOutAForkThatEarlierReportsHaveAnnounced` is expected to fail.
