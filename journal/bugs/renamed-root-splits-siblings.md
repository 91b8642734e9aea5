# Renaming a partitioned table splits its partitions (open)

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** After the rename, with a pinned `debezium` topic, a new partition landed in another Kafka partition than its sibling. A sink that read the deletes last lost the rows that had moved.

**Cause.** Placements are siblings if their roots had the same name when each was placed.

**Tried.** Nothing in code. Choosing shards by the source's present names would leave the merger blind to moves between the two. Taking all partitions in a topic for siblings would put unrelated tables on one shard.
A fix needs the root's identity in the placement.

**Test.** `SiblingPlacementTest.aNewPartitionJoinsItsSiblingsThoughTheirRootWasRenamed`.
