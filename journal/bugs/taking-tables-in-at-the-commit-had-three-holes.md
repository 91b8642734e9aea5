# Waiting for writers at the commit had three holes

**Found by** an independent tester (a model), attacking [that fix](trigger-locks-blocked-writers.md). No release has them.

| seen | cause | fix | test in `UnlockedArrivalsIT` |
|---|---|---|---|
| With two pipelines, a keyless table's updates were refused after a swap. | The first gave up on a writer and took the identity back, which fired no trigger. The second kept the table published. | An `ALTER TABLE` that changes nothing follows, so every pipeline's triggers see it. | `aTableThatLosesItsIdentityLeavesAnotherPipelinesPublicationToo` |
| A writer waited 5 to 8 s at the commit. | The lock came before the migration's own deferred checks. | That task goes to the back of the queue once. | `theMigrationsOwnDeferredChecksRunBeforeWritersAreShutOut` |
| A table with overlapping writers was never taken in. | The node never queued for its lock. | It queues once all the table's users have changed within 0.3 s. | `aNodeTakesATableInThoughItIsNeverWithoutAWriter` |

**Cost.** Writers can wait up to half a second behind that node.

**Still open.** A table that always has a writer of over 0.3 s needs a pause in its writes, or the set-up script.
