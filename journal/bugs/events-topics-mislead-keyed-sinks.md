# A `debezium` events topic can mislead a sink that goes by key

**Open.** No fix has been tried yet.

**Found by** an independent tester (a model), with Debezium's JDBC sink set up by the manual's handover. Each case showed in 2 of 2 runs, with no fault.

| trigger | seen | cause |
|---|---|---|
| One partition is truncated, and the partitions share an events topic | The sink kept 1 row of 201. | Every truncate is a `t`, which the sink applies to its whole table. |
| Rows pass between partitions that share only an `events_topic` | The sink lost 40 to 50 of 160 rows. | Only a shared `topic` puts the leaves on the same shards, so a key's delete and its return lie in different Kafka partitions. |
| A row is written while its table has no primary key for a moment | The sink's task stopped for good. | The event has no Kafka key. Only the table's own topic has a rule against that. |

The three have one root: the rules for keyed sinks were written for a table's own topic, and an events topic has none of them.

**What a fix needs.** A lane cannot tell a truncate of one partition from that of the root, which the sink should get. So the relay has to say which it was, and the first kind must become a gap.
Leaves that share a `debezium` events topic have to be placed as a family. A lane has to remember its last key.

**Tests.** `EventsForKeyedSinksTest` has a marked test for each.
