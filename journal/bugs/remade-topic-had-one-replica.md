# Records were committed to a topic that a broker had made by itself

**Found by** a reading of the journal and the manual.

**Seen.** A deleted topic that a consumer brought back had the broker's single replica for up to five seconds.

**Cause.** Only the coordinator looked, on a timer.

**Fix.** An owner that writes a partition's first record looks at its replicas, and mends the topic before it commits.

**Cost.** One request for each new topic. Without the right to alter the cluster the table fails, as before. Plain batches, and a topic that has enough replicas but other settings, still wait for the coordinator.

**Test.** `RemadeTopicIT`.

**Still open.** `RemadeTopicIT.norToOneWithTheBrokersSettings` is expected to fail. The owner could ask for the settings too, at one more request for each new topic. That was not tried.
