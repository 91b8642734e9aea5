# A late batch and a crash of the source could cost a gap and a repair

**Found by** the simulator, in one seed of 40,000.

**Seen.** The source crashed and came back whole. All tables of a shard announced a gap from 0, and were repaired.

**Cause.** Kafka had held up a former relay's batch, so that it was the journal's last. The next relay took it for the shard's head, which the source no longer sends, and
so said that nothing had been compared. The merger's last transaction lay below the slot's position, and was not sent again either.

**Fix.** A relay that cannot compare a head names the slot's position, which already vouches for the log up to there. The merger compares the rest.
If the log has expired too, the gap begins at that position. It used to reach back to the late batch, which the simulator found once it held such gaps to the stretch in doubt.
For the same reason, a merger that already has entries of the present run ignores a fork that a relay names for such a batch.

**Turned down.** Reading back for the furthest batch. It may have been trimmed.

**Cost.** None.

**Test.** `RestoreDetectorTest.aLateBatchThatHidesTheHeadIsNoGapAfterARestart`, `SequencerTest.aGapLeavesOutWhatTheSlotVouchesFor` and `aGapDoesNotReachBackForALateWriteThatWasPassedOver`.
