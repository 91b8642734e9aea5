# A test's consumer waited for a killed node's report

**Found by** a run of the examples' tests on a loaded machine.

**Seen.** `IdlePipelineIT.aTableThatCameAndWentIsKnownToConsumers` got no cut, once.

**Cause.** Most likely this, as that run's logs were not found: the test killed its only node, which can leave a transaction open in `progress`. A new subscription reads to that topic's end first, so it waits for the next node.
Killing a node at just that moment stalled the present client and that of 0.6.0 alike. The manual says that a stopped shard holds up its subscriptions.

**Fix.** The test stops the node cleanly. The kill was no part of what it checks.

**Cost.** None.

**Test.** That one.
