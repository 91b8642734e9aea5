# Shards and partitions follow the data

## The problem, and how we knew

At default settings a table had one partition and a pipeline had 8 shards, whatever the database. One partition carries about 40 MB/s, so 6 TB would take 42 hours.

## The rule

- **Shards:** one for each 8 GB, rounded up to a power of two, from 8 to 128. So 400 GB gets 64, which at 2.1 GB/s is 33 MB/s each.
  There are no more than the readers, rounded likewise, and no more than one for each 6 MB of the coordinator's heap.
- **Partitions:** twice as many as shards should be busy at once. A table gets its share of those by bytes, rounded up, with at least 128 MB in each.
  So 4 GB alone gets 16, 6 TB of 30 gets 52, and any number of tables add at most 256.
- A table that arrives with rows is placed by the relay, which has no list. The trigger's message has its size, and the shards stand for the database's.
- The `debezium` leaves of one topic are sized by their sum, with at most 4,096 lanes in all. Other formats' leaves each go by their own size, as they need not share shards.

| who keeps one partition | why |
|---|---|
| Every table of a pipeline from before 0.6.0, or whose catalog was lost | Its consumers may count on that. The binding's `sized` is set only at a first start. |
| `debezium` with a retention in the config, unless it is compacted | Only one partition can take a truncate event. |
| A table whose topic exists with one | Tidemark may not be allowed to add more. With N, the table gets at most N. |
| Unrelated `debezium` tables that a pattern puts in one topic, and a family that begins with an arrival | They must all have the same shards, and no sum is known. |

## Who chooses the shards

| option | verdict |
|---|---|
| Each node lists the source before it creates the topics | A thousand nodes that start together would pass `max_connections`. |
| The topics begin with 8, and the coordinator has the pipeline [grow](growth.md) before it places a table | Chosen. The catalog makes racing coordinators agree. If Kafka adds no partitions for two minutes, the copy begins with what there is. It cost over 130 s for 64 shards on 48 brokers, until new shards were opened side by side. |

## What it broke

- **Size alone was a wrong guess.** It gave 128 shards to any database over 512 GB, also on one node and one broker. There, 500 writes/s cost the node 2.2 cores and the broker 3.2, with a median lag of 1 s (one run, on a busy machine).
  A node of 256 MB ran out of memory in the copy. Idle, it held 145 MB, of which about 60 were each shard's clients' lists of all shards' partitions.
  Those lists still grow with the square of the shards: to thin them, a client would have to tell a partition that it left out from one that is gone. The two caps avoid the harm instead, and the default 16 connections allow 16 shards.
- **The count no longer follows from the config.** If Kafka is restored to before a table's first capture, the table can come back with fewer lanes, and nothing truncates the others.
  No record survives from which to choose the same count. So the client empties such lanes, and docs/formats.md has the rule for other consumers.
- The sample mirror in docs/formats.md cleared the whole table at each lane's truncate.
- Inflating the simulator's listed sizes, to draw wide tables, made 12 of 300 seeds fail to heal in time. The start mark carries the same size to the planner, which then reads a row at a time.

## Telling the user

`check` divides the size by the slowest of five rates, and names every part that is below twice that rate, or below what four hours need. It measures nothing.
It counted 250 topics a second, which one broker does. On many machines 4,007 replicated topics took three minutes, so it now counts 25 for those.
That run took 8 minutes under 60,000 writes/s, and would be forecast at 3: writers are still left out.

`status` goes by what each node reports: whether a cap held its readers, how full its cores are, and how much of the time its readers were in the source.
Kafka is named when none of those is full, since a reader rests only while its chunks wait for Kafka.

## Untidy tables

One run each, of 2 million rows on PostgreSQL 18 with one broker and `flush=off`, on a busy machine. All were exact. Runs this short mostly measure a cold JVM, so only the source's CPU says much.

| scenario | seconds | node CPU, s | source CPU, s |
|---|---|---|---|
| `copy` | 5.4 | 18 | 3.4 |
| `copy-skewed` | 4.7 | 19 | 4.2 |
| `copy-unanalyzed` | 4.8 | 16 | 3.9 |
| `copy-uneven` | 4.3 | 42 | 4.4 |
| `copy-uuid` | 4.8 | 17 | 9.9 |
| `copy-shuffled` | 5.9 | 19 | 11.4 |
| `copy-bloated` | 6.3 | 22 | 11.3 |

The worst gap is open: rows that are not stored in their keys' order cost the source three times as much. The profile of `copy-uneven` had no hot spot of its own.
`copy-wide`, with 500,000 rows of 2 kB, took 6.1 s.
