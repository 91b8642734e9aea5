# A consumer that slept while `progress` was made again missed changes

**Found by** an outside tester of clients and connectors, by reading the code. A scripted test shows it, and it was not tried on real brokers.

**Cause.** If the new topic has grown past the consumer's offset, Kafka serves it from there. The client added later partial reports to its old ones, and called a cut exact without the changes in between.

**Fix.** The client already describes the topic before each round. If its id has changed, it distrusts its reports and reads them from the start.

**Cost.** None.

**Test.** `SeemingLossTest.aProgressTopicThatWasMadeAgainIsReadFromItsStart`.
