# A new pipeline could take its source for a restored one

**Found by** the simulator, once its oracle asked for a cause of each repair: 1 seed in 100,000, and 1 in 40,000.

**Seen.** In its first seconds a pipeline began a second epoch. The tables that had started got a `truncate` and a gap from 0.

**Cause.** A slow relay read the catalog before another had bound the source, and the journal after that one had written to it. It took that for a
catalog that had gone back in time.

**Fix.** A relay that found no binding looks again once it has read the journal, and starts over if there is one. It costs nothing.

**A second cause.** The same followed if the source restarted before each shard had had a batch, as an empty journal looks like a lost one. Each later
history begins with no batch too, so a restart just after a restore passed for a second one. The simulator showed that in two seeds.

**Fix.** The first relay of a history gives each shard an empty batch that names the first transaction, and waits until all are stored before it sends an entry.
From then on a restarted source is compared like any other. Before then a restart still begins an epoch, but no merger has had a transaction of the last one, so no
record or report shows it.

**Turned down.** Keeping the epoch when a shard has no batch. Nothing tells that restart from a restore, and a shard that has lost its journal and its checkpoints may have gone further than the others.

**Cost.** One round trip to Kafka at the start of a history. The first epoch that consumers see can be higher than 1.

**Tests.** `RestoreDetectorTest.aFirstRelayThatAnotherHasOvertakenBeginsNoEpoch`, and `RestartInANewHistoryTest`.
