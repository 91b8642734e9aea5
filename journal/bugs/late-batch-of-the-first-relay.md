# A crash of the source could cost a gap and a repair

**Found by** the simulator, once its oracle asked for a cause of each gap: 4 seeds in 6,000.

**Seen.** The source crashed and came back whole. All tables of a shard announced a gap from 0, and were repaired.

**Cause.** Kafka had held up a batch of the pipeline's first relay until after its successor's. That relay had found the journal empty, as does one
after a lost journal, which cannot have compared the source's log with anything. The merger saw another run of the source, and took it for such a one.

**Fix.** A relay in the epoch's first run of the source says so in its batches, in the stamp of the head that it lacks.

**Not taken.** The merger could remember the runs that it has left, but checkpoints would have to keep them all.

**Cost.** None. A late batch that 0.4.0 wrote still costs the gap.

**Test.** `RestoreDetectorTest.aLateRepeatOfTheFirstRelayIsNoGapAfterARestart`.

**A second case,** in one seed of 40,000: the late batch was of a relay that had found the journal lost, long before. Every batch of such a relay said so. Now only an empty first one does,
which is stored before the others are sent. `RestartInANewHistoryTest.aRelayThatFindsTheJournalLostSaysSoInOneBatchOnly` shows it.
