# A power loss of the source and Kafka together used seqs again

**Found by** an independent tester (a model), with a random search of power losses.

**Seen.** PostgreSQL crashed and lost nothing, and Kafka lost its last 3 s. Nothing stopped. The table was repaired under 151 `seq`s that consumers had had with other content, and a mirror called 49 wrong rows exact.

**Cause.** A crash takes the slot back, so the new relay's batches began below the merger's cursor. They said that more had been confirmed than the journal held, but `Sequencer` heeded that only for a batch that began above the cursor. Here it announced a gap from 0 and went on.

**Fix.** Any batch that shows the journal to lack what was confirmed stops the shard, before anything else is decided. The branch that took this for a missed failover is gone.

**Not taken.** The slot could send the lost batches again, so the merger might go on. But the lost batches can have held a gap or a failover's fork, which nothing then shows.

**Cost.** Such a loss now needs `new-epoch`.

**Test.** `SequencerTest.aJournalThatEndsBelowWhatWasConfirmedIsLostThoughTheSlotSendsItAgain`.
