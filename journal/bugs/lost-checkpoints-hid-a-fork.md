# Lost checkpoints hid where a failover had parted the logs

**Found by** the simulator, once it checked events across restores.

**Seen.** A lossy failover and the loss of the checkpoints came together. The gap began at the last report, so an undone commit lay outside it.

**Cause.** A salvaged merger goes on from the journal's end, and so passed over the batch that names the fork.

**Fix.** The salvage looks for such a batch, and begins the gap at its fork.

**Cost.** One more pass over the journal in a salvage.

**Test.** `OtherHistoryTest`.
