# destroy deleted a successor's topic

**Found by** an outside tester of the operator's tools.

**Seen.** A new pipeline, under a Kafka user of its own, took over the old one's topic names. `destroy --yes` of the old one deleted a live topic of the new one, and exited 0.

**Cause.** A topic that the catalog names counted as the pipeline's, whatever its id, if its records looked like any Tidemark's. Only the other pipeline's catalog could object, and that was denied.

**Fix.** `destroy` leaves a topic that has had records, and whose id is not the recorded one. A running node records the id of a topic that was made again.

**Failed attempt.** It first took an id that a restored catalog lacks for another id, and left those topics behind. `DroppedPartitionsIT` showed that.

**Second fix.** A successor's topic was still deleted if the catalog had lost its id, as an outside tester of the fixes showed. The catalog also lacks the ids of archived tables, and may be gone altogether.
Such a topic is now left if a partition's oldest batch has a producer id that no batch in `schemas`, `progress` or `_checkpoints` has. Recording the ids again at a restore would have covered only that one case.

**Cost.** A topic that was restored under another id while no node ran must be deleted by hand. So must one with no recorded id whose oldest records are from a producer id that has left no other trace. A topic with no recorded id and no records is still deleted, whoever made it.

**Still open.** Nodes of the old pipeline that still run take a hidden successor's topic for their own, as records do not name their pipeline. `TopicsIT.aRunningNodeLeavesATopicThatAHiddenPipelineHasMadeAgain` shows it.
The same comparison of producer ids was tried in a node's review. It passed that test, and was undone:

- It also refused a topic that was restored by replaying its own records, which nodes must accept. The test's record is just what such a copy writes.
- The successor's topic is empty until its table starts. Until then nothing tells it from one that a broker has made for a consumer, which nodes must adopt.
- A merger writes by the topic's name, so it can write before any review.

A fix needs the pipeline's name on the topic or its records, and a look at it before each write to a topic with a new id.

**Test.** `TopicsIT.destroyLeavesATopicThatAHiddenPipelineHasMadeAgain`, `destroyLeavesItThoughTheCatalogHasLostItsId` and `withNoCatalogDestroyTellsItsTopicsByTheirProducers`.
