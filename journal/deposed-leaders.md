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

## A trim inside a batch
With brokers frozen in turn, a woken one once never got back in sync. Kafka's source shows a way for our
trims to cause that. A trim moves the start of the leader's epoch up to itself, so a former leader drops
only those of its unreplicated records that lie above the trim, and fetches from there. If the trim is inside one
of the new leader's batches, that batch overlaps the replica's log. Kafka allows that only for an empty
log, so it marks the partition as failed and stops fetching it. Nothing is lost, but the journal has two
copies, and the next broker to fail stops the shard.

`DivergedReplicaIT` sets this up, and got `UnexpectedAppendOffsetException` and a replica that was still
out after 90 s. The failed run's broker logs were not kept, so it is the likely cause of that one, not a proven one.
Our first guess, the journal's compression, has nothing to do with it: the test's batches are plain.

- *One record to a batch.* A partition has one batch in flight, so that would cap the relay's rate.
- *Trim only where a batch starts.* Chosen (`BatchStarts`). The journal keeps about a second more.

Staging and runs have one record to a batch, and checkpoints and progress are trimmed at the offset
that the broker gave a batch, so they were safe already.

## What is left
Two brokers that are both out of date could agree, so [more are now asked](bugs/two-stale-brokers-agreed.md). `purge` and the audit's deleting of what it has summed
can cut inside a batch. That matters only while a broker is away with unreplicated records at that very offset.
