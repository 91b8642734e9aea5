# Denied topics held up their shard one after another

**Found by** an outside tester of this release's fixes.

**Seen.** One rule denied five tables' topics. Another table of their shard waited 160 s.

**Cause.** Since [each topic has its own count](short-denials-added-up.md), that began only when a run ended on that topic. A refused write named only the first of its denied topics.

**Fix.** It names all that Kafka denied in the same answer, and the wait counts for each.

**Turned down.** One count for the shard, which would fail a table for a short denial that follows another's long one.

**Cost.** Each further table still takes a run of the shard to fail. A topic that is first refused in a later write has its own 30 s.

**Test.** `DeniedTopicsIT.topicsThatAreDeniedTogetherWaitTogether`.
