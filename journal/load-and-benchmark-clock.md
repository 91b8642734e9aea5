# The load, and when the benchmark's clock starts

## Reaching the rate

The load must put 60,000 writes/s into 4,000 tables on the same machine as the thing it measures.
All figures here come from a 32-core machine that was busy with other work, so they are rough.

**PostgreSQL.** A transaction touches ten tables drawn at random, so the driver's own batching does
not apply, and its statement cache would see a new text each time. Each writer instead prepares one
statement for each table and kind of write, and sends a transaction as one simple query of
`EXECUTE`s: one round trip and no planning. Quiet tables belong to one writer each, or every
connection would hold 16,000 plans. The first version (19dd405) held 59,800 writes/s with fsync on
and a median latency of 2.5 ms.

**The store.** The guess that 48 connections would do for both sources was wrong. They reached
100,000 writes/s, and thread dumps showed 191 of 192 connection samples waiting, not working: the
limit was one commit in flight for each. With up to 200 connections (a1d1423), 60,000 writes/s had a
p99 of 21 ms, and single seconds reached 134,000. Pipelining on fewer connections was not built, as
it would have needed a second, asynchronous path that PostgreSQL's writer cannot share.

## The clock

The peers' figures run from the first record to the last. That rule would flatter Tidemark on a tie
or a table with no index, where the whole scan comes before the first record. So the clock starts
when a table is first seen to be `copying`. Big tables are filled under names that the pipeline leaves
out and then renamed, so that the copy begins on a cluster that has already formed.

A drain has the same trap: the relay can be far ahead before a merger reports its first change. Its
clock starts when a node is made the relay, and counts the whole backlog.

Under load a copy reads rows that were inserted after it began. Counting them would make a slower
copy look less slow, so only the rows that were there at the start count.

## Details, as built

### Method

**Data.** An `order` row has ten columns and about 200 bytes of text, half of it random. No two are
alike. Transactions are those of [the load](../docs/load.md): ten writes on average, of which five are
inserts, four updates and one a delete.

**Settings.** Tidemark has its defaults, but for `source.max_slowdown_percent = 0`. Unless `stock=on`, replicated brokers leave the
size of their receive buffer to the kernel (`replica.socket.receive.buffer.bytes=-1`). The store and PostgreSQL sync every
commit. PostgreSQL gets an eighth of the memory as buffers, up to 6 GB, and its tables are frozen and
checkpointed before the clock starts.

**The clock** follows the committed `progress` topic, which is looked at every 10 ms.

| measure | `seconds` begins | and ends | `seconds_with_start_up` adds |
|---|---|---|---|
| `copy` | when the first table is `copying`, before any row is out | when every table is `live` | starting the nodes, and their noticing the tables |
| `start` | the same | the same | starting the nodes |
| `drain` | when a restarted node is made the relay | when every shard has passed the backlog | starting the nodes |
| `lag` | after 5 s of writes | `seconds` later | starting the nodes, and the first copy |
| `command` | when its process is started, with every table `live` | when it exits | starting the nodes |

Nodes are new, so the time includes compiling their hot code. `quarter_seconds` shows what that costs:
it says when the first row was committed, and then one, two and three quarters of the rows.
A copy counts only the rows that its
tables held at the start, although under load it reads more. `source_bytes_per_second` counts those
rows' uncompressed text, with one byte for each value.

**Lag** is the time at which a stock `read_committed` consumer's `poll` returns a change, less the
commit time in the record. Every change committed during the measurement counts, however late it
arrives. `load` shows the rate that the source really took, and its own latency. Lag is comparable
only between runs that reached their rate.

**CPU** is user and system time during `seconds`, for all nodes together, the source, the broker, and
the benchmark itself (its writers and consumers).

**The check** comes after the measurement, so it costs the figures nothing. The checker reads the
source and all of the output, and compares each table's row count and order-independent digest. It
also checks that `seq` has no hole. A run also fails if a node dies or a table fails.

### Tables

All are in schema `public`, and their first column is `id`. In PostgreSQL they get
`REPLICA IDENTITY FULL`. Sizes follow a power law and writes follow Zipf's law.

| name | key | index | rows |
|---|---|---|---|
| `orders_N` | `id` | | As `--shape` says. |
| `scan_log_N`, `ledger_lines_N` | none | `id` | Three copies of each on average. |
| `legacy_import_N` | none | none | Duplicates, NULLs, and text that needs escaping. |
| `hard_duplicates` | none | `id` | 200,000 identical rows among 20,000 others. |
| `hard_tie` | none | `id` | 3 million rows with one `id` among 300,000 others. |
| `hard_hot` | none | `id` | 200,000 rows that take a fifth of all writes. |
| `giant_N` | `id` if N is even | `id` | Ten columns, about 200 bytes. Together they take a sixth to a fifth of the writes. |

### Writes

A transaction has 1 to 19 writes, each on a table drawn anew. Half are inserts, 40% updates and 10%
deletes. An update or a delete changes one row, however many are identical to it. A tenth of the
updates change `id`, upward or downward, so that rows cross chunk boundaries. In `hard_duplicates`
and `hard_tie` three quarters do, and they move rows into and out of the crowded value.

The load is open. Each transaction has a time at which it is due, and its latency runs from then, so
a stall in the source shows in full. A write that finds no row does not count toward the rate.

The rate sets the number of connections: 4 to 48 for PostgreSQL, 4 to 200 for the store. They write to the busy tables at the
same time, but never to the same row. When the source goes away they reconnect every 100 ms, and
writes that fell due meanwhile are not made up.
