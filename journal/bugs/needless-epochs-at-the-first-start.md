# A new pipeline could take its source for a restored one

**Found by** the simulator, once its oracle asked for a cause of each repair: 1 seed in 100,000, and 1 in 40,000.

**Seen.** In its first seconds a pipeline began a second epoch. The tables that had started got a `truncate` and a gap from 0.

**Cause.** A slow relay read the catalog before another had bound the source, and the journal after that one had written to it. It took that for a
catalog that had gone back in time.

**Fix.** A relay that found no binding looks again once it has read the journal, and starts over if there is one. It costs nothing.

**Open.** The same follows if the source restarts before each shard has had a batch, as an empty journal looks like a lost one. The other shards'
heads could vouch for the log, but a shard that has lost its journal and its checkpoints may have gone further than they, and its gap would begin too late.
So that was not done. Each later history begins with no batch too, so a restart just after a restore passes for a second one. The simulator showed
that in two seeds, and still fails there: it excuses only a journal that is empty.

**Tests.** `RestoreDetectorTest.aFirstRelayThatAnotherHasOvertakenBeginsNoEpoch`, and `aRestartIsNoRestoreThoughAShardHasHadNoBatchYet` and
`norIsItASecondRestoreJustAfterOne`, which are expected to fail.
