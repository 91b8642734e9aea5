# Two rows shared a key in a partitioned table's events topic

**Found by** an independent tester (a model), with Debezium's JDBC sink, in 2 of 2 runs.

**Seen.** With `debezium`, `topic = "{name}.{root}"` and `events = true`, only the partitions had primary keys, and two held the same id. Both rows had one Kafka key in the events topic, so deleting one took the other from the sink.

**Cause.** A key names its partition only if its placement is a family's. The placement by which events are encoded was made afresh, and left that out.

**Fix.** It keeps that fact, so an event has the key that the table's own record has.

**Not fixed.** Leaves that share only an `events_topic` are no family. Their keys can still be equal, and can lie in different Kafka partitions. See [the open bugs of such topics](events-topics-mislead-keyed-sinks.md).

**Cost.** The keys of such events topics gain a member at the upgrade.

**Test.** `EventsTopicTest`.
