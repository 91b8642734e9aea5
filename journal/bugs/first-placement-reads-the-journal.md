# The first new partition after a restart delays every table (partly open)

**Found by** an outside tester of the latest fixes.

**Seen.** On a crowded machine, lag rose from 2.4 s to 6.9 and 5.7 s with 64 shards, and from 0.3 to 2.0 s with 8.

**Cause.** [A fix](catalog-went-back-with-its-receipts.md) has each process search the journal, `progress` and `schemas` before it first places a table. The relay places new partitions, so it stands still for that search.

**Fix.** Only a new leader can lack records. So the catalog records under which leader it was last compared, and no process searches again until it has another. Without that record, or before Kafka 4.0, each searches as before.

An earlier release left no such record, so `upgrade` now makes the search.

**Cost.** One record after each search, and one more read of the journal in an upgrade.

**Still open.** After an election for the catalog, or if it was never compared, the first process to place a table still searches. The coordinator could do so at once, on a thread of its own. That was not built: it would read large rows beside the roles, on a heap with no share for them.

**Not tried.** Leaving the search to the coordinator. The relay could then give a lost table's name a second placement. The fix was kept, since its bug gave wrong rows and this one costs only time.

Taking a catalog that was never compared for whole was turned down too. `TopicsIT.aCatalogThatLacksATableWhichTheJournalStartsIsLost` differs from that case only in what the journal holds.

**Test.** `FirstPlacementIT.placingAPartitionWaitsForNoBacklogOnceAnotherProcessHasPlacedATable` and `placingAPartitionWaitsForNoBacklogAfterAnUpgrade`. `placingAPartitionDoesNotWaitForAShardsBacklog` and `placingAPartitionWaitsForNoBacklogOnceTheCatalogHasANewLeader` are expected to fail. The first of those was once unmarked with an easier case, which a review rejected.
