# Planning without a list of chunks

## The problem
30 TB is millions of chunks. A stored list of them would make checkpoints and failover grow with the
data, and bounds chosen up front go stale and trust the statistics.

## The choice
A planner stores nothing. What is left is the merger's uncovered part, less the claims of running
tasks. Each read finds its own upper bound from the index.

- *One task in flight for each region* was the first plan. A skewed sample leaves one long region,
  read at one chunk for each round trip through the log.
- *Chosen:* a read reports its bound before it reads, and the rest of the range is handed out at once.
  Regions remain, to spread the probes and to fence off growth above the highest value.
- *Doubling the chunk in a long region* would end a chase after a growing table, but cannot tell growth
  from wrong statistics. Regions are equal when cut, so the test is whether the last half of them yields
  over three times what was copied before. They are then read whole.

A read's id is drawn by the reader, not the planner. Otherwise an order that is delivered twice could
reopen a closed window, and the first run's token would be applied to the second run's window.

## Figures
`GiantTableTest` (with `-Plong`) plans a million chunks for 64 slots: 20 µs of planning for each
chunk, JSON messages included, and never more than 23 KB of uncovered ranges.

## The cost of a row
Hashing, sorting, packing and compressing 208-byte rows takes 0.55 µs each in a 4 MB chunk (0.25 of
that is LZ4), and 1.0 µs when a million rows pass through an 8 MB budget and spill. That is thread CPU
time in a loop with no source, on a busy machine.

In a running node the reader threads took 1.7 µs a row on PostgreSQL, sockets and parsing included, at
b504a08 under a profiler and a load average of 160. A fifth of the samples were in the two walks over
every page that built the sort keys and counted live bytes, each load waiting for the last. Both are
now kept up as rows arrive.

Identical rows are collapsed by sorting when the budget is full, not by a hash table. A keyed table's
hash covers only the key, so a hot key's many images would all collide in one.

## Marks of small tables were not batched at first
4,000 tables of 100 rows were read in 12 s by 11 slots, on cold nodes at a load average of 100 (7c4aac0,
PostgreSQL 18, which an unrelated job may still have been using; shared topics). A table took 29 ms: 16 to stage on a broker that flushes every write, 7
for the snapshot and the read, and 3 for each mark. Batching marks could save a fifth at most, and
would tie the fates of several tables together.
On separate machines that proved wrong; see [small-tables.md](small-tables.md).

## Details, as built

### The forecast

```
First copy of 1000.0 GiB in 2 tables: roughly 5 h 42 min, if the source is idle
     rate: up to 71.5 MiB/s, bound by the brokers, if the nodes have 2 cores to spare
     disk: about 1.4 TiB in Kafka as json, counting 3 replicas
     last: public.giant (900.0 GiB) ends after 5 h 42 min; give it partitions = 2
   choose: with those partitions it would take roughly 3 h 58 min; neither partitions nor shards can be changed later
  brokers: they would replicate faster with replica.socket.receive.buffer.bytes=-1 and num.replica.fetchers=4
```

It measures nothing. It divides the sizes in the source's statistics, so run `ANALYZE` first, by the rates below. Those come from
[the main trial](figures-0.4.0.md#the-main-trial), on stock brokers with a round trip of 5 ms.

| what | rate |
|---|---|
| Each broker, counting at least three | 25 MB/s |
| Each partition of a table, and each shard | 47 MB/s; a partition gets 22 MB/s beside a thousand topics or more |
| Each reader, and each core of a node | 40 and 45 MB/s |
| Starting | 7 s, and a second for each 250 topics |
| Output on disk, as `json` | 0.48 of the tables' size, for each replica |

A faster network or tuned brokers shorten the copy, and writers lengthen it, as it [gives way to them](../docs/postgresql.md#writers-latency).
Tables that are bloated, or that PostgreSQL has compressed, have another size than their rows. The disk leaves out later changes, and the room that
[a scan needs](../docs/copying.md#what-it-costs) for a while. The brokers' settings are shown only if `check` may read them.

### By ranges

A table of four chunks or more is first cut into 16 to 256 regions, from a sample. A read takes the
first chunk's worth of a free range and hands the rest back as soon as it has found its bound, so
many nodes work on one table even if the sample was poor.

- A reader reads its next chunk while the last is sorted and staged, if both fit in its memory.
- Chunks aim at `copy.chunk_mb`. The number of rows follows the size of the rows last read, so wrong
  statistics affect only the first few reads. A node with little heap for each reader reads smaller chunks.
- A read that is too large, such as a tie, is sorted on the reader's disk and goes out in buckets of
  the row hash. If its reader dies, the tie is read again, and only the missing buckets go out.
- The range above the highest sampled value is read first and whole. A region that grows as fast as
  it is read is read whole too. So a copy ends however fast the table grows.

### Order

The largest table decides when the copy ends, so tables are started from the largest down. On every
other turn, a reader takes a chunk of the table with the most left. The turns between go to small tables,
which therefore never wait for a large one to end. A scan gives way to the small tables and otherwise
takes every free reader, which keeps it short.

A shard's live changes wait behind the chunks that it is emitting. So each shard limits how many chunks may be on their way from the read to Kafka, and
adjusts that limit by the lag that it sees. Its largest table may have that many chunks, and at least one. All its other tables together may have one fewer.

The shard with the most rows left in one lane aims to add `copy.added_lag_ms` to the lag. The others aim lower in proportion, down to three tenths of that,
and so give way to it. Lag of over a second that is there without the copy counts against the allowance, so a copy beside a busy Kafka goes slowly.
A shard begins with one chunk. While even that waits too long, which is 2.5 s by default, the shard rests between chunks, each time for longer and up to 16 s.

If a reader has made no progress for 3 s, its chunk is also given to another, and the first to finish counts.
