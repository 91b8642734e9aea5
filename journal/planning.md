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
