# A takeover waited for topics that were still being made

**Found by** the lead developer, in two runs of two on 21 machines.

**Seen.** A shard moved to a late node while the coordinator was making 4,000 topics, and stood still for 11 to 18 s with no fault.

**Cause.** A takeover asks the leader of each of the shard's partitions for open transactions and for its end. A broker can be many seconds behind in making the logs of new topics, and denies them until then.

**Fix.** A partition is passed over like a missing one if the leader of its epoch zero denies it, and that is still its epoch afterwards (`UnmadePartitions`). No owner can have written there, and the earlier ones are fenced.
Of several brokers' answers, the one that knows most topics now has the last word in a client's cache.

**Turned down.** The catalog admits a table before its topic is made. Recording a topic's id only once its leader answers would have the periodic review adopt each batch meanwhile. Kafka's leader epoch is a record that is there already.

**Cost.** Three more round trips, only where a leader has not answered.

**Still open.** Before Kafka 4.0 a restart can leave the leader epoch as it was, so the takeover waits as before.

**Test.** `CutOffBrokerIT.aTakeoverDoesNotWaitForATopicThatItsLeaderHasYetToMake`.
