# After a failover and lost checkpoints, changes could lie in no gap

**Found by** the simulator, in one seed of 40,000.

**Seen.** A standby that lagged was promoted, and a shard lost its checkpoints before its merger had read the new relay's batches. The tables were copied again,
but their gap began at the last report, so the new primary's changes below that had no event and no gap.

**Cause.** A salvage took a fork for one that was announced if the last report lay above the head that the relay had seen. But a late batch of the old primary had
taken the report there.

**Fix.** A fork counts unless the journal shows that the last reported commit came from the same run of the source.

If the journal has neither that commit nor a fork from the reported position, and the source has ever failed over, the gap begins at 0. A first fix trusted a batch that began below the report, but a second seed showed that it can be the new primary's.

**Cost.** If that commit has been trimmed, the gap is wider than need be.

**Tests.** `LostFailoverTest.aSalvageHeedsAForkWhoseRelayMissedTheLastBatch` and `alsoIfTheNextRelayHasBegunBelowTheLastReport`.
