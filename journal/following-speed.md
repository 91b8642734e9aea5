# The speed of following

## The problem
The first version missed every target for following. One run each, on 32 otherwise idle cores, with
cold JVMs, 4,000 tables and 60,000 writes/s unless noted:

| measure | first result | target |
|---|---|---|
| Lag p99, `shared`, one broker | 418 ms | 100 ms |
| Draining a backlog, PostgreSQL | 93,000 changes/s | 180,000 |
| Draining a backlog, the store | 429,000 changes/s | 600,000 |

[docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

## Lag: the cost is per Kafka transaction
The nodes used about two cores, and three brokers ten. A commit is four requests, three replicated
writes to the transaction log, and a marker in each partition. A lone broker syncs each of those, and
the markers of all shards go through one channel, one request at a time.

| attempt | brokers | shards | p50 | p99 | brokers' cores |
|---|---|---|---|---|---|
| As it was | 1 | 16 | 312 ms | 418 ms | 2.0 |
| Replicate instead of syncing, as in production | 3 | 16 | 67 ms | 108 ms | 9.9 |
| Fewer shards | 1 | 4 | 78 ms | 112 ms | 1.9 |
| | 3 | 4 | 36 ms | 68 ms | 5.8 |
| Journal writes every 6 ms, not 2; wait before asking for markers (`b263ecc`) | 1 | 16 | 344 ms | 447 ms | 1.9 |
| | 3 | 16 | 70 ms | 106 ms | 9.8 |
| The same with eight shards | 1 | 8 | 161 ms | 231 ms | 2.0 |
| | 3 | 8 | 46 ms | 228 ms (p90 66 ms) | 7.5 |

Our wrong guess was that polling and small journal writes made much of the brokers' load. Cutting
both changed nothing that we could measure. The number of shards is the lever: on one broker, lag is
about 20 ms for each. The default went from 16 to 8. Four would meet the target, but a shard is also
the unit of parallel copying, and the set of tables that waits for one huge transaction.

With a topic per table, p99 was 4.4 s on three brokers (16 shards). A commit then touches about a
hundred partitions, each with its own write and marker. Thread dumps of a lone broker showed its busy
handlers syncing logs and indexes, and walking over fetch sessions. We did not profile three brokers,
and found no remedy but the `shared` layout.

## Draining PostgreSQL: one server process
In both runs on a quiet machine the source's CPU time equalled the wall time: the process that decodes the log is the
limit, at 11 µs a change. A bare socket reader on 600,000 changes showed where that goes. The machine
was busy, so only the server's CPU time is given.

| reader | user | system |
|---|---|---|
| Always waiting | 1.95 s | 4.09 s |
| 1 ms pause after a small read (in use) | 1.58 s | 2.69 s |
| 20 ms pause | 2.23 s | 1.82 s |
| 64 KB receive buffer, 5 ms pause | 1.47 s | 1.27 s |
| 256 KB receive buffer, 20 ms pause | 1.93 s | 2.33 s, and stalls of seconds |
| 64 KB, 20 ms, binary values | 2.08 s | 1.48 s |

More than half is the server's one `send` for each change. A small receive buffer makes the kernel
join them, and would be the way to the target on loopback. We turned it down: 64 KB over a round trip
of 10 ms is 6 MB/s, a quarter of what 60,000 writes/s need. A pause that grows with the rate, up to
16 ms (`1fec691`), saved the server nothing in the whole pipeline (4.4 s against 4.1 s), and that run
was four times slower. Binary values saved no user time.

## Draining the store: one partition, twice
A profile showed the merger's thread about a quarter busy, and most of the nodes' CPU in the JIT
compiler. One table's changes pass through one journal partition and one output partition, and a
broker handles each partition's writes one after another. Three unsynced brokers on the same machine
were slower (331,000 changes/s); touching the machine's memory beforehand gave 455,000. We did not
try compressing the journal.

## Huge transactions
The relay wrote a huge transaction to its shard's journal before it read on, so every table waited
for one Kafka partition. It now puts the transaction on disk and feeds it in from there (`b263ecc`),
so that only the same shard's tables wait for that part. The time that PostgreSQL takes to decode it
still delays every table ([postgresql-large-transactions.md](postgresql-large-transactions.md)). The
gain has a unit test but has not been timed.
