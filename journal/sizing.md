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

Since 0.8.0 [one node chooses them before the topics are made](quick-start-up.md), and growth is what it falls back on.

## Connections follow the data too

With a default of 16 connections there were 10 readers, and so at most 16 shards for any database. But the limit is also a promise to the administrator, which the role's `CONNECTION LIMIT` enforces.

| option | verdict |
|---|---|
| A higher fixed default | PostgreSQL's default is 100 connections for everybody. |
| More shards than the readers can feed | Each costs commits for good, and the readers would bind. |
| The role's limit, whatever it is | A generous one would be taken in full after an upgrade, and a superuser has none. |
| **The least of what the data calls for, what the server can spare, and the role's limit (chosen)** | Up to 64 GB nothing changes. An existing role keeps its 15 until an administrator runs the script again. |

- The data calls for 10 readers up to 64 GB, and twice as many for twice as much, up to 160. The steps keep `check` from asking for a new limit every week.
- The server spares half of the places that others leave free. The coordinator looks every 10 s, so the cluster gives places back when the application takes more.
- PostgreSQL does not tell its cores. `max_worker_processes` stands for them, at two readers each. **That is a guess, and was not measured.** An untuned server thus gets 22 connections, however large it is.
- The low default had also kept 128 shards off a single broker. So there are now at most 4 shards for each broker, or 16.
- A new coordinator keeps its predecessor's readers until it has asked the source. Otherwise each takeover would retire all but ten.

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

For brokers that replicate, it also counts the links from followers to leaders. A link carries its smaller socket buffer in each round trip, each follower gets 0.81 bytes for a byte of rows, and links were in use for 63% of the time.
Those two numbers come from three stock brokers behind a delaying proxy, which copied 59 MB/s at 5 ms and 32 MB/s at 10 ms under 0.7.0. So the formula is fitted to those runs, and no other has tested it.
The round trip is that of TCP's handshake from where `check` runs. A broker's own rate went from 25 to 50 MB/s, as the 25 had been measured where the links bound.

`status` goes by what each node reports: whether a cap held its readers, how full its cores are, and how much of the time its readers were in the source.
Kafka used to be named whenever none of those was full. That was wrong in a crawl beside 4,000 topics, where the planners held the copy back for the sake of the lag. So the shards' lags now tell that case, a shard that trails, and too few partitions from the brokers' rate.
A cap is named only if the capped servers serve at least half of the bytes. `status` still cannot name the slow broker behind a trailing shard.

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
