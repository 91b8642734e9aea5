# A broker that does not know that it was replaced

## The problem
On separate machines, one of three brokers was cut off for 25 s. Six seconds after it came back, a merger
was told that its journal had no such offset, and its tables were emptied and copied again. Nothing had
been lost. Trims in the same seconds were refused as out of range, so the broker was answering from its
old copy, as the leader that it still took itself for.

Staging and the catalog were already safe from this. Reading the other paths found a worse case: such a
broker could hand a new owner an **old checkpoint**, and committed records would be emitted again.
`MovedLeaderIT` freezes a leader, commits elsewhere and wakes it. Before the fix, it got the old one.

## Options
- *Believe a loss only after some seconds.* A broker that reaches clients but not its controller stays
  wrong for as long as that lasts.
- *Write first, as staging does.* A deposed leader can take no write. But a journal and a table's topic
  have no room for a record that means nothing.
- *Ask two brokers who leads, and take the later answer.* Chosen. It costs two small requests, or one
  with a lone broker.

At first it was done case by case, and a repair's read-back was left out: a deposed leader made the
output seem lost, which cost a fresh copy or failed a `debezium` table (`MovedLeaderIT` again). Now
every read that asks where a partition ends goes through `Topics.fromLeader`, and a topic is missing only if
both brokers say so. The first version also settled for one answer if no other broker could be reached,
which is just the case of a node that is cut off together with a broker. It now waits for the second.

## Trims
Logs had `OFFSET_OUT_OF_RANGE` errors from Kafka's admin client. They had two causes.

- **A broker that had been silent.** The client queued every trim for it, and it refused them on waking,
  as its copy was short. That lost nothing, but those partitions were not trimmed meanwhile. Trims now
  go over our own connections, which follow the leader, and the newest replaces the rest.
- **A staging topic made anew.** That was not harmless. The old floor was sent every two seconds, and once
  the new topic had grown to it, it deleted chunks that were yet to be merged: a needless fresh copy. A trim that
  has succeeded is no longer repeated, and a chunk below the floor resets it.

## What is left
Two brokers that are both out of date could still agree.
