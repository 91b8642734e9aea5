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

## Details, as built

### Rows

- It holds about 100 MB of opened records at most, however well they were compressed, and at least
  one record of each partition. When a poll opens more than 32 MB, Kafka's consumer logs an error that
  says it is no fault, and the next poll takes the rest.
- With many topics it asks each for less at a time, down to 16 KB, unless you set `max.partition.fetch.bytes`. What its memory cannot hold is fetched again,
  so thousands of topics that compress well are slower to catch up on than a `shared` one.
- It also holds each distinct list of columns that its tables have had.

### The examples

BillingMirror keeps the tables
in another PostgreSQL database, duplicates included, and commits only at cuts. It makes the tables and
follows their columns; a type that its database lacks becomes `text`. While a table is not exact, it may keep a dropped column,
or have `text` for one whose type is changing. Each row has two more columns:
its lane, and a hash of its text, by which deletes find it. Dropped columns count against PostgreSQL's limit of 1,600, so a table that reaches it is made anew.
It keeps its rows, indexes and grants. If it has row security, policies or grants on columns, the mirror stops until you make it anew yourself. A view on it stops the mirror until you drop the view. Its first transaction makes every
table, so thousands of them need a higher `max_locks_per_transaction`.

The tests in `examples` run both as processes against three nodes on PostgreSQL under load, and kill
a node and the consumer. The mirror's books must balance at each exact cut that the test sees, and its
tables must end equal to the source's, through a truncate and changes of schema. The fraud consumer
must have as many verdicts for each transaction as the source said it changed rows.

### Late consumers

If Kafka has deleted records that it needs, `poll` throws `MissingRecordsException`:

```text
Kafka no longer holds the records 1 to 1404 of public.scans. Run: tidemark resnapshot public.scans, and open again once it is live.
```

A record that another program wrote to a topic is passed over. In `progress` and `schemas`, that is any record without the header `pos`. No record after a hole is delivered, and there is no cut at a position that a missing record could belong to. So cuts can pause until the slowest shard reaches the end of a hole. Before it throws, the client asks the brokers again
for a few seconds, and searches the partition from its start, so that `poll` can take longer than its timeout.

Nothing can bring back the rows of a `RETIRED` table. If some have expired, a consumer of all tables that began after it was retired is left with none of them,
and finds an `error` in the cut, which BillingMirror prints. If the table has several lanes, one that has delivered rows by then gets a `truncate`, which repeats its last `seq`. Any other consumer of that table throws.
