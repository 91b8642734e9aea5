# A gap began after the failover that it should have covered

**Found by** the simulator, at one seed in some tens of thousands.

**Seen.** A standby that lagged was promoted, and Kafka then lost the journal before a merger had read on. The tables were copied again, but
their gap began at the last report. Below it, events that the failover had undone stood, and the new primary's changes had none.

**Cause.** Only the batches of the first relay after a failover say where the two logs part. The next relay finds a journal of its own timeline.

**Fix.** A merger that lacks batches, and cannot show that the source's run is the same, announces its gap from 0. With its checkpoints lost it
knows no run, and does so unless the source is still on its first timeline.

**Not taken.** Every batch could name the last fork. But a second restart would hide the first, and every later gap would reach back to it.

**Cost.** The gap is wider than need be if the source restarted, or has ever failed over, and the journal is lost.

**Test.** `LostFailoverTest`.
