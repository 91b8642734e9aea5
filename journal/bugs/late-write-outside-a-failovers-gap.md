# An undone event lay below its failover's gap

**Found by** the simulator, at 1 seed in 15,000 that all restore the source.

**Seen.** After a failover that lost commits, one shard's gap began later than the others', above an event that had been undone.

**Cause.** The old relay's last batch landed after the new relay had read that shard's head, which was below the fork. So the new relay named no fork
to this shard. A merger compares such a late write only with a batch that follows on, and this one came after the log that the failover passes over.

**Fix.** After a restart of the source, a gap begins no later than the head that its relay saw.

**Cost.** None.

**Test.** `OtherHistoryTest.theGapOfAFailoverCoversAWriteThatLandedAfterItsRelayHadLooked`.
