# Staging: whether it can go, and how it is stored

## The problem
A copied row crosses Kafka three times: into staging, out of it, and into the table's topic. Two
designs would save crossings. Before building either, we measured the most that each could gain.

## The prototypes
Commit b2636a2 has both, behind the variable `PROTOTYPE`. They work on one
node only.

- **`direct`** hands chunks to the merger through memory. The table topic gets the same bytes and
  staging gets none, as if readers wrote the output themselves at no cost for agreeing on order.
- **`refer`** stages as usual, and the merger neither fetches nor writes rows. That is output made of
  references, without the encoding that a public format would need. Its output is empty, so the check
  fails, as it should.

`bench copy`: 5 million rows, `json`, PostgreSQL 18, 32 cores, one run each. The host was busy during
these runs, and less so for the last two, which flatters them. With a calm host, staging did 506k.

| | rows/s | node CPU | broker CPU |
|---|---|---|---|
| staging, three runs | 321k, 364k, 393k | 46-51 s | 33-35 s |
| `direct` | 469k | 39 s | 22 s |
| `refer` | 1,358k | 23 s | 8 s |

## Why staging stays
**Direct writes** would save about a fifth of the node's CPU and a third of the broker's. The limit of
one partition stays, as the same records must pass through it. And a row may be emitted only at its
high mark, after reconciling, with the next `seq`. A reader would have to hold the partition and the
shard's transaction meanwhile, so a frozen reader would stop live changes. Worse, a chunk that died
with its reader could not be sent again with the same bytes, which breaks the promise of stable records.

**References** are the only design that is several times faster, because they skip the partition. But
the cost moves to every consumer, and a stock consumer would no longer see rows. Staging could never be
trimmed. `arrow` gets part of that gain within the contract: the broker sees one record for each 1,200
rows.

## On separate machines
There the cost of staging is not CPU. A stock broker fetches from each other broker over one connection with a
64 KB buffer, so three brokers replicate 45 to 80 MB/s in all, and that bounds a copy. After
[compression](bytes-and-cpu.md), a row is 72 bytes as a staged chunk and 103 as output. So staging took two fifths of that bound.

| option | bytes replicated, and received in all, for a row of 215 | |
|---|---|---|
| A replicated topic | 175, and about 800 | Kept, as `copy.always_replicate`, and for whenever the next is not possible. |
| The reader writes to two partitions of one replica (dd1a041) | 103, and about 730 | **Chosen.** |
| The same with one copy | 103, and about 660 | Not built. A broker's restart would stop the live changes of every shard that waits for a chunk. |
| No staging: chunks go from reader to merger in memory | 103, and about 580 | Not built. |

The bytes are computed. **Staging stays.** Without it nothing more would leave replication, so the copy would be no
faster, and it would save a fifth of the bytes. But output is no longer hidden by a transaction until its commit, so a
successor must make the very records that its predecessor may have sent, and only a stored chunk lets it.

The main trial, idle, at a4eb618 with plain batches. The runs alternated, on seven machines of 8 cores whose hosts had
other tenants. They were stopped before their checks; an earlier run with two copies, at cf031ee, was checked exact.

| | all live, s | 30 million rows out, s | bytes for a row | node CPU, s per million rows |
|---|---|---|---|---|
| Replicated | 118; stopped unfinished at 150 | 80, 143 | 673 | 9.3 |
| Two copies | 113, 120 | 53, 60 | 600, 597 | 8.6, 9.0 |

The two copies speed up the part of a copy in which many tables share the brokers. They do nothing for a table that
finishes alone, which was the last 40 s of these runs: one table of 8.7 million rows took 61 s with them and 51 s without,
one run each. Its own partition is the limit, and staging is in the way only if the same broker leads both.

Their price is a topic whose partitions go offline with their broker, which many operators' alarms watch for. So a small pipeline never
makes it. Since 0.7.0 it is [off by default](bugs/replaced-brokers-lost-a-chunk.md). Having the coordinator delete the topic when all
tables are live was not built: a deposed coordinator could delete it under its successor's copy.

## Details, as built

### Staged chunks

A chunk's rows wait in Kafka between the reader and the merger, arranged by column and compressed. The high mark holds their place and
their hash, so a repeated write is harmless and a lost one is noticed. With three brokers or more, the reader of a large copy writes each chunk to
two brokers itself, in the topic `_chunks`, which leaves Kafka's replication free for the output. Otherwise it uses the replicated topic
`_staging`. [Kafka](../docs/kafka.md#staged-chunks) has the cases.

A commit that has a chunk also saves the merger's state, so no replay needs staging. If a chunk is lost before that commit, and no earlier owner has stored a record from its high mark on, it is read again.
Otherwise its table fails, as a consumer of uncommitted records must never get two contents under one `seq`.

A chunk waits in Kafka for a moment between its reader and its merger. With three brokers or more, the
reader writes it to two brokers itself, in different racks if it can. It uses the topic `<name>._chunks`, whose
partitions have **one replica each**. Two copies are what `min.insync.replicas = 2` vouches for too, and this
leaves the brokers' replication, which bounds a copy, to the output.

| case | result |
|---|---|
| A node has staged less than 8 MiB, there are fewer than three brokers, or Kafka refuses the topic | Chunks go to `<name>._staging`, which is replicated like any other topic. |
| A broker is down | Its partitions of `_chunks` are offline, and Kafka's metrics say so. The copy goes on with the others. |
| One copy is lost | The merger reads the other. |
| Both are out of reach | The shard waits. If those brokers will not come back, delete `_chunks`. |
| Both are lost before the chunk is merged | It is [read again](../docs/runbook.md#lost-topics). |

You may delete `_chunks` once every table has been live for a minute. The next large copy makes it again.
Set `copy.always_replicate = true` if your monitoring or your tools for restarting brokers allow no partition with one
replica. A copy is then slower: see [staging.md](staging.md).
