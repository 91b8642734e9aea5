# The client, and proving the debezium format

## Cuts come from progress, not from the records

A record's `last` and `exact` say nothing about an idle table, and nothing shows that a topic's final
records are gone. So the client works in rounds: it takes the lowest position among the shards'
reports as a target, merges the partitions up to it, and then checks each lane's `seq` against the
reports. One shard writes each partition in log order, so the merge needs only each partition's head.

Three things were harder than they looked.

- **A hole behind a busy neighbour.** On a shared topic, retention can delete all of one table's
  records while the partition never runs dry. Reading ahead to each reported `seq` would settle it,
  but takes memory without bound when one shard lags. Instead a lane is *in doubt* from the moment its
  partition is found trimmed until its next record, and is not called exact while it owes one.
- **Restores.** Records carry no epoch, so after a restore an old record with a high `pos` would block
  its partition. Each lane's `seq` at the first report of an epoch marks the records that are due
  whatever their position.
- **Schemas.** They commit with the reports, but Kafka makes partitions visible one by one, and no
  report says how far `schemas` goes. Each round asks for that partition's end first.

A truncate is delivered per lane. Folding the lanes' truncates into one was the first idea, and is
wrong: a shard that loses its staging truncates only its own lane.

`SubscriptionTest` plays seeded schedules against a model. Its first run showed that `exact` could be
true on a subscription to events, which leaves out corrections; it is now always false there.

Arrow's own Java library needs `--add-opens` and memory off the heap in every consumer. The format has
four types, so the client reads it in about 200 lines.

One trial at commit 20435cc, on Java 17 with a 256 MB heap: 4,000 tables on a shared topic, under 2,000
writes/s. The first exact cut came after 953,000 changes and 23 s; then about 14 cuts a second, with a
bookmark of 232 KB. The machine's load average was over 100 on 32 cores, so this shows that it works
at that size, and is no measure of its speed.

## Two faults that a rereading found

- `eventsFromNow()` took a bookmark with no lanes for none at all, so it passed over the events of a table
  that appeared while the consumer was down. A bookmark that has reached any position now counts.
- A lane whose report lies beyond the cut was called exact unless its topic had been trimmed. A topic that
  was deleted and made again starts at offset 0, and so seemed whole. Looking at the partition's next record
  was not enough: in a shared topic it can be another table's, and seed 28 of `SubscriptionTest` then had a wrong
  row in an exact cut. Comparing topic ids would have needed a call for each cut, and a new bookmark. Now a cut
  waits for each such lane's own next record. If the buffer fills first, that table is not called exact.
  The same test showed that an offset beyond the new topic's end counted as having fetched everything, and that
  a round could wait for good for an end that the old topic had.

## What Debezium's own output showed

The format had been written from Debezium's documented encodings. `DebeziumIT` ran it beside Debezium
3.7.1, and found these, all now fixed:

| Found | Debezium has |
|---|---|
| `source.origin` held `repair` or `boundary` | a field of that name, for replication origins. Ours is now `tidemark_origin`. |
| Domains kept their text | the encoding of the type under them |
| `bit(n)` had a fixed length | as few bytes as the number needs |
| Infinite `date` and microsecond `timestamp` | other numbers for each unit |
| `"NaN"` as a decimal string | `"NAN"` |
| `point` kept its text | a struct |
| No headers on a change of key | `__debezium.newkey` and `oldkey` |
| Schemas lacked some names, versions and `doc` | them |

What still differs is in docs/from-debezium.md. The Flink job passed unchanged.
