# Two brokers that were out of date could agree on a leader

**Found by** a reading of the journal and the manual.

**Seen.** Not on real processes. With more than three brokers, a node could read an old end or checkpoint. The relay read its routes from whichever broker claimed to lead.

**Cause.** Any two brokers' word was enough.

**Fix.** A node also hears all but one of each partition's replicas. A write takes two, so one of those knows the leader that took the last. Every read of the catalog is now checked against [its receipts](catalog-went-back-in-time.md), which come from a leader that is confirmed in this way.

Brokers that are cut off name a partition's former replicas, and it may have been moved off them meanwhile. So a node also hears a majority of the brokers that the first one lists.

**Still open.** The brokers that are cut off can be that majority, as when two of three are replaced by new ones. `TopicMetadataTest.twoCutOffBrokersThatKnowOfOnlyOneOtherGiveNoAnswer` shows it.
Their answers are exactly those of two sound brokers, so only the third can expose them. Requiring its word would stop a cluster of three whenever one broker is silent, and merely asking it would hold up each look at the catalog until Kafka has dropped it.
Neither was built. If the node cannot reach the third either, no question to the other two can tell.

**Cost.** More requests in clusters of over three brokers: each such look asks over half of them, one after the other. A node waits if it cannot reach two replicas that Kafka lists as alive, or half of the brokers.

**Test.** `TopicMetadataTest`, on made-up answers.
