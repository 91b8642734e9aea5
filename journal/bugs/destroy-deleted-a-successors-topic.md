# destroy deleted a successor's topic

**Found by** an outside tester of the operator's tools.

**Seen.** A new pipeline, under a Kafka user of its own, took over the old one's topic names. `destroy --yes` of the old one deleted a live topic of the new one, and exited 0.

**Cause.** A topic that the catalog names counted as the pipeline's, whatever its id, if its records looked like any Tidemark's. Only the other pipeline's catalog could object, and that was denied.

**Fix.** `destroy` leaves a topic that has had records, and whose id is not the recorded one. A running node records the id of a topic that was made again.

**Failed attempt.** It first took an id that a restored catalog lacks for another id, and left those topics behind. `DroppedPartitionsIT` showed that.

**Still open.** So a successor's topic is still deleted if the catalog has lost its id, as an outside tester of the fixes showed. Nodes record ids again only for tables that have a route. `TopicsIT.destroyLeavesItThoughTheCatalogHasLostItsId` is expected to fail.

**Cost.** A topic that was restored under another id while no node ran must be deleted by hand.

**Still open.** Nodes of the old pipeline that still run take a hidden successor's topic for their own, as records do not name their pipeline. `TopicsIT.soDoesARunningNode` shows it. No fix was tried.

**Test.** `TopicsIT.destroyLeavesATopicThatAHiddenPipelineHasMadeAgain`.
