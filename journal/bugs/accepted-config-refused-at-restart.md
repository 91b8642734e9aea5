# Nodes refused the config that they had run with

**Found by** three independent testers (models).

**Seen.** After a new partition, a detach, a table that was made again or a move to a shared topic, every node exited at its start with "cannot get more partitions". No table had output until the config was edited.

**Cause.** `FixedSettings` took every difference between the config and a placement for an edit. But the pipeline makes such placements itself: a leaf gets its family's lanes, and a name that returns gets its topic's. Also, a shared topic dropped a table's second lane in a shard.

**Fix.** The catalog records a `LayoutDigest` of each config with which a node has started, and only one that is not on record can be refused. Where none is on record, as after 0.6.0, too few lanes refuse no start. A table that does not fit goes on as it is, and `--wait-live` does not wait for lanes that cannot come. `Families.withAllLanes` turns every choice of shards into as many lanes.

**Cost.** One record in the catalog for each edit of those keys. Going back to an earlier config is no longer refused. That would have failed the tables which got their topics in between, so a table that has begun now stays in its topic. An edit of those keys is judged whole, so it must also settle a table that no longer fits.

**Test.** `TopicLimitsIT.aNodeStartsWithAnAcceptedConfigThatANewPartitionDoesNotFit`, the test after it, and `PlacementsTest`.

**Turned down.** Failing the table that does not fit, as the manual used to say: it would lose events for the sake of a number. Remembering only the last config: a node that dies during a rolling restart comes back with the one before.

**A bug of the first fix,** found by an independent tester (a model). Under an earlier config, or an edit that came with the upgrade, a new partition went to another topic than its siblings, for good and in silence. An edit of topics is now refused at the upgrade too. Under an earlier config the partition is placed with its siblings, where it fails until the right one is back (`MovePlannerTest`).
