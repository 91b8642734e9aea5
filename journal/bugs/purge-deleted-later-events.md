# `purge` deleted events from after the exclusion

**Found by** an independent tester (a model).

**Seen.** One shard had once lost its checkpoints, and `new-epoch` had started it again. Later a column of a table in another shard was excluded and purged. All of that table's events went, also the clean ones, which nothing brings back.

**Cause.** Positions can be compared only within an epoch, so records of earlier epochs go whole. `purge` took every `seq` below the catalog's base for one of those. But the base also rises when only some shards start again, and the lanes of the others stay below it.

**Fix.** `purge` reads the record's `epoch` header, for events, `early` and shared topics alike.

**Cost.** Records from before 0.5.0 have no such header, so after a new epoch they count as earlier ones.

**Test.** `PurgeSparesIT.laterEventsStayThoughAnotherShardHasStartedAgain`.
