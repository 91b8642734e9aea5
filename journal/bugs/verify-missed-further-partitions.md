# `verify` passed foreign records in a topic's further partitions

**Found by** an outside tester of clients and connectors, by reading the code.

**Cause.** It read only the partitions of lanes. A consumer that subscribes to the topic gets them all.

**Fix.** A committed record in a partition beyond the lanes, or beyond the shards in a shared topic, is a flaw of the topic's tables. No `truncate` reaches it, so it must be deleted.

**Cost.** One more description of each topic.

**Test.** `VerifyAfterChangesIT.aRecordInAPartitionThatNoLaneHasIsAFlaw`.
