# A shard's next owner waited 30 s for a marker

**Found by** an independent tester (a model).

**Seen.** A machine with one broker and one node fell silent just as a commit's marker was on its way to that broker. Kafka gave the broker up after 9 s, and output resumed after 31.

**Cause.** The coordinator waits out its request to the silent broker, and refuses every fence of that id meanwhile. Only a running owner could escape, under its spare id.

**Fix.** A successor passes over an id whose commit waits for a broker that Kafka has given up, and writes the missing markers. That id comes free again, so its owner is stopped by a write under a further id (`OwnerId`).
[The design](../lost-brokers.md) has the options.

**Cost.** One more transactional id for each shard, a lookup at each takeover, and a replicated write after each commit that took over a second to complete.

**Still open.** Without `ALTER` on the cluster the shard waits as before. So it does if the blocked markers are those of an abort.

**Test.** `SilentBrokerIT.aSuccessorPassesOverTheBlockedIdAndItsOwnerCannotGoOnWhenThatComesFree`, and two of `StuckTransactionIT`.
