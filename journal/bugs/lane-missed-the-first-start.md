# A table with several `partitions` could be repaired right after its first start

**Found by** a tester of the simulator's oracle, which excused it.

**Seen** in the simulator. A pipeline's first relay was replaced before it had written to every shard. A table then got a second start, with a gap and a repair.

**Cause.** A shard passes over all that is older than its first relay. A start mark between the two relays reached only some of the table's lanes.

**Fix.** Such a table starts only once each of its shards has reported.

**Cost.** In a new pipeline it starts a heartbeat later.

**Test.** `LaggingLaneTest.noLaneStartsBeforeEachOfTheShardsHasReported`.
