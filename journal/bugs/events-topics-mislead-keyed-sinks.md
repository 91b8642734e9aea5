# A `debezium` events topic misled a sink that goes by key

**Found by** an independent tester (a model), with Debezium's JDBC sink set up by the manual's handover. Each of the first three showed in 2 of 2 runs, with no fault. The simulator showed the fourth, and reading the fifth.

The rules for keyed sinks were written for a table's own topic, and an events topic had none of them.

| trigger | seen | fix |
|---|---|---|
| One partition is truncated, and the partitions share an events topic | The sink kept 1 row of 201, as it applies a `t` to its whole table. | `RootEvents` waits for the end of a run of truncates. Unless that has emptied every lane which feeds the topic, each is a gap record with the header `truncate`, and a gap in `progress`. |
| Rows pass between partitions that share only an `events_topic` | The sink lost 40 to 50 of 160 rows, as a key's delete and its return lay in different Kafka partitions. | `Families` gives such leaves one first shard. |
| A row is written while its table has no primary key | The sink's task stopped for good at an event with no key. | The lane remembers its last key, and goes on with it while the columns last. |
| A detached partition is written to before its move | Its changes passed for the root's. The usual way to split a default partition deletes each row there after inserting it elsewhere. | Those events get the origin `detached` and a gap's headers, which the handover's filter takes. |
| Two partitions have events in one transaction | Each lane holds its latest event back, to flag it `last`. So one's `t` or delete could follow another's later insert. | After DDL or a truncate, a lane's event first releases its siblings' earlier ones. An empty gap record stands for a `last` that this costs. |

## What lost

| option | why not |
|---|---|
| The relay says whether the root was truncated | The log lists only the leaves, and a truncate fires no event trigger. A family's leaves are all in one shard, so the merger can tell by itself. |
| Refuse a root's `events_topic` unless `topic` ties the partitions | Simple, but it stops pipelines whose consumers do not go by key, and whose topics cannot change. |
| Drop a detached partition's changes, with a gap | That loses events which were delivered before. `early` would keep them, but every table's reader can see that. |
| A `t` with a gap's headers, as for detached partitions | A sink without the filter would still be emptied in silence. At a gap record it stops. |

## What is left

- **The sink keeps the rows of a truncated partition.** The log does not have them, the table no longer does, and under `copy = false` the topic has only those that changed since the handover. So no record can name their keys, and the tester's script, which wants the sink to equal the source, cannot pass. The test asks instead that no `t` is sent, that the gap record stands in its place, and that `progress` has the gap. The table's own topic is exact there.
- A leaf that shares only `events_topic` keeps its shard if it was placed before, as when it is attached. Its own topic's partition has one writer for good, so it cannot move. For the same reason such leaves never get a `t`.
- A table that loses its key's columns, and a new partition of a root that has no key just then, have events with no key. The sink stops, loudly.
- Records are parked by table, so while a root's topic refuses one leaf's events, its siblings' pass them.

**Cost.** The first lanes of such leaves share a shard, as a family's do. The keys of a `json` root with `debezium` events now name the partition where only the leaves have keys.

**Tests.** `EventsForKeyedSinksTest`, whose three marked tests failed before. In the simulator, `MovingEventsOracle` does not count a `detached` event as its root's.
