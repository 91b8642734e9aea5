# After a failover and lost checkpoints, changes could lie in no gap

**Found by** the simulator, in one seed of 40,000.

**Seen.** A standby that lagged was promoted, and a shard lost its checkpoints before its merger had read the new relay's batches. The tables were copied again,
but their gap began at the last report, so the new primary's changes below that had no event and no gap.

**Cause.** A salvage took a fork for one that was announced if the last report lay above the head that the relay had seen. But a late batch of the old primary had
taken the report there.

**Fix.** A fork counts unless the journal shows that the last reported commit came from the same run of the source.

**Cost.** If that commit has been trimmed, the gap reaches back to a failover that was announced before. That needs a relay that has run ever since.

**Test.** `LostFailoverTest.aSalvageHeedsAForkWhoseRelayMissedTheLastBatch`.
