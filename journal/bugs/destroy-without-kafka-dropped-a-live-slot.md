# `destroy` dropped the slot of running nodes if it could not reach Kafka

**Found by** an independent tester (a model).

**Seen.** Run from a machine that reached only the source, `destroy --yes` ended a healthy relay and dropped its slot. Every table got a gap.

**Cause.** It asked the source for nodes only if the embedded broker was down.

**Fix.** It always asks.

**Cost.** The connections of a node whose machine has died hold it up until the source has ended them.

**Test.** `DestroyIT.destroyIsRefusedUnderRunningNodesThoughTheCommandCannotReachTheirBroker`
