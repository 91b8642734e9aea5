# A takeover aborted another program's transaction

**Found by** an independent tester (a model), who reviewed the [fix for power losses](../power-losses.md). No release had it.

**Seen.** A table was refused its topic, which another program wrote to. A node's restart aborted that program's open transaction, and its commit then succeeded with the records gone.

**Cause.** A refused table keeps its route, so the takeover looked into that topic. It took any record with a header `pos`, or with an empty value, for the shard's own.

**Fix.** A transaction is aborted only in a topic that the catalog has as the pipeline's, and only if no broker lists its producer under an id that is not the shard's.

**Left.** A program that writes records like Tidemark's into the pipeline's own topic, under an id that ACLs hide from the node, is still taken for an earlier owner.

**Cost.** A few requests for each transaction that outlasts a fence.

**Tests.** `LostTransactionLogIT.anotherProgramsTransactionIsLeftToThatProgram` and `aTransactionInATopicThatThePipelineHasNotTakenIsLeftAlone`.
