# Two brokers that were out of date could agree on a leader

**Found by** a reading of the journal and the manual.

**Seen.** Not on real processes. With more than three brokers, a node could read an old end or checkpoint. The relay read its routes from whichever broker claimed to lead.

**Cause.** Any two brokers' word was enough.

**Fix.** A node also hears all but one of each partition's replicas. A write takes two, so one of those knows the leader that took the last. Every read of the catalog is now checked against [its receipts](catalog-went-back-in-time.md), which come from a leader that is confirmed in this way.

**Still open.** Two brokers that are cut off also name a partition's former replicas. If it was moved off both meanwhile, their word still settles who leads.
`TopicMetadataTest.norDoTwoThatNoLongerHaveThePartition` shows it. Hearing a majority of all brokers was not tried.

**Cost.** More requests in clusters of over three brokers. A node that cannot reach two replicas that Kafka lists as alive waits.

**Test.** `TopicMetadataTest`, on made-up answers.
