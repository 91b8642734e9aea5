# Records were committed to a topic that a broker had made by itself

**Found by** a reading of the journal and the manual.

**Seen.** A deleted topic that a consumer brought back had the broker's single replica, or its retention and `min.insync.replicas`, for up to five seconds.

**Cause.** Only the coordinator looked, on a timer.

**Fix.** An owner that writes a partition's first record looks at its replicas and its id. Unless that is the id of the topic that was last made or mended, it mends the topic before it commits. That holds for plain batches too.
An owner may die between the two. So a successor also looks at each partition whose present topic has no saved offset, when it first writes there.

**Wrong guess.** The first fix looked only at the replicas, so a topic with three kept the broker's settings.

**Cost.** One request for each new topic, and a look at the catalog. Without the right to alter the cluster the table fails, as before.

**Turned down.** Looking before each plain batch, which costs a request for each and still leaves a moment. Under `output.transactions = "auto"` a consumer may see the first batches before the topic is mended, but no report follows them until then.

**Test.** `RemadeTopicIT`.
