# A long pause of the only broker ended nodes

**Found by** an outside tester of the core.

**Seen.** The broker was paused for 18 s. When it woke, nodes exited with "There are no nodes in the Kafka cluster".

**Cause.** A broker that has missed its session is fenced for a moment, and a lone one then answers with an empty list of brokers. Kafka's client passes over such an answer, but `BrokerClient.askTwo` puts its own answers into the cache. With no broker there, the next poll throws.

**Fix.** `MetadataCache` passes over that answer, whoever brings it. `Topics.brokers` had the same assumption: its callers take the first broker, or count them to choose the replicas. An empty list is now a passing fault there. That case was read in the code, and has no test.

**Cost.** None.

**Test.** `MetadataCacheTest.aLoneBrokerThatIsFencedAndListsNobodyIsRemembered`.
