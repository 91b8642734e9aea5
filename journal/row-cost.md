# The cost of a row, from COPY to its batch

## The problem, and how we knew

The aims for one keyed table of 20 million rows, on 32 cores with three stock brokers: 2 million rows/s, and 7 µs of CPU for a row when warm.
Other layouts and `debezium` should reach 60% of that rate. **Neither of the first two was reached here.** All runs below have 10 million rows,
PostgreSQL 15 and new JVMs, and were checked exact. Warm CPU was not measured apart.

At f6c05681 with eight partitions, three runs gave 0.97 to 1.09 million rows/s, and 0.5.0 gave 0.65 to 0.79. A row cost 7.8 µs in the node, 2.6 in the source
and 8.1 in the brokers. A wall-clock profile of the node, in thread-seconds:

| | 0.5.0 | f6c05681 | 5035c29d |
|---|---|---|---|
| Readers, parked | 50 | 65 | 60 |
| Readers, in `COPY` | 20 | 22 | 19 |
| Beginning snapshots | 33 | 2.5 | 1.5 |
| Marks | 3.5 | 3.5 | 1.1 |
| Sorting, and packing segments | 4.2 | 5.1 | 2.3 |
| Compressing for staging | 11 | 13 | 12 |
| Writing to staging | 18 | 23 | 4.1 |
| The mergers' check of UTF-8 | 2.1 | 2.5 | 0.9 |
| Encoding and compressing output | 26 | 28 | 36 |

The catalog's read had already left a chunk's path with [gates](gates.md), as readers go by their start mark.

## What was kept

| change | by itself |
|---|---|
| All shards' parts of a chunk go in one request to each broker. A chunk grows with its shards, up to fourfold (57dc91d3). | The rows for staging and marks above. The two were not timed apart. |
| Text is checked eight bytes at a time (57dc91d3). | The row above. |
| A range of keyed rows is staged as it was read (6ee09dc7). | One warm thread: 0.15-0.21 µs to 0.07. Output falls from 103.4 to 100.8 bytes, and for `prose` from 124.2 to 120.8. |
| A compressed batch starts with a third of the room (cb20c7b7). | 525 to 281 bytes allocated for a row. |
| A snapshot begins in three round trips, not five (ef13db6a). | Not timed, as loopback hides it. |
| `debezium` writes decimals from their bytes, and a chunk's `source` once (1fbfb548). | Not timed. |
| A scan's blocks are compressed side by side (901735a5). | 12 thread-seconds of a run are now outside the readers. The rate was not compared. |

Together, in turns with the same commit (5035c29d) less these changes:

| | without | with |
|---|---|---|
| Thousands of rows/s | 791, 1,071, 1,077 | 1,227, 1,350, 1,247 |
| Node, µs | 10.1, 9.0, 8.5 | 7.1, 6.4, 6.9 |
| Source, µs | 2.8, 2.5, 2.4 | 2.2, 2.1, 2.3 |
| Brokers, µs | 11.2, 8.3, 8.0 | 6.8, 6.3, 6.9 |

The first pair ran under the profiler. One profiled run each gave 1,152k for `debezium` (92%) and 708k with no index (57%).

**Unsorted rows.** The merger makes a filter of 65,536 bits from the window's hashes. Rows that it may touch are summed with the window and come last; the others pass.
That depends only on the journal and the staged bytes. If the window has any change, each key is hashed once more, which sorted segments could skip.
A chunk that must be cut by hash is still sorted. With the filter disabled, the simulator failed within 300 seeds.

**Wider chunks** hold a snapshot up to four times as long. A shard's part stays at about `chunk_mb` or less, so its live changes wait no longer.

## What was turned down

| attempt | result |
|---|---|
| Binary `COPY` for integers, numerics, times, UUIDs, JSON and text (1e60d9f2, reverted) | It printed the log's bytes for over 4,000 random and extreme rows. On PostgreSQL 18, in two pairs of `roofline` with 2 million rows on a busy machine, the source fell from 1.14-1.24 µs to 0.92-0.95, and the cold program rose from 3.5-3.7 to 4.2-4.3. Readers are not the limit, and a second printer is a second way to be wrong. It is worth another look where the source's CPU binds. |
| Zstandard for output with a window of 128 KB and 8,192 hashes | 0.86 against 1.05 µs, but `prose` is 4% larger, and bytes bind on a network. |
| With 1,024 hashes | `prose` is 15% larger. |
| One call for a batch, with a kept context | 6 to 20% of compressing, at the price of holding each batch plain. |
| Negative levels, for output or staging | 1.4 to 1.9 times the bytes. |
| Smaller tables for staging | No faster. |
| Records straight from `COPY` text | Not built. `seq` is known only after staging. Warm, parsing takes 0.17 µs and `json` 0.35, where the two compressions take 1.2. |
| No salt in a staged chunk | Left alone. It is 8 bytes in a chunk, and a [seed](lost-history.md) once needed it. |

Huge pages and other JVM options were not measured again.

## What binds now

- **The first quarter takes 4.0 to 4.8 of the 8 s,** and the last half 1.7 to 2.2 s. In the first three seconds the readers are parked for 93% of the time.
  The allowance starts at two chunks and doubles in a round, and cold rounds are slow. A larger start for a table that copies alone is the next thing to try.
- **With no index the first row comes after 8.4 of 14.1 s.** Readers spend a third of their time on `_runs`, which is replicated and has four partitions for a table.
- **The brokers take as much CPU as the node.** They were not profiled.

## Wrong guesses

- *Readers are short of time in `COPY`.* They are short of tasks.
- *The code for a row is slow.* One warm thread does all of it in about 2 µs. The node takes over three times that, when cold and beside 20 busy cores.

## Again, for 0.8.0

The aims were 70% of `roofline` for one idle table, 75% of a keyed table's rate for one with a UUID key or no index, and 2.4 million rows/s to one broker. **The first is missed, and the last was not timed again.**

These runs had 10 million rows, three stock brokers, PostgreSQL 15 and 32 AMD EPYC cores. The two commits took turns, and all runs were exact. The later one is db5a4db9, which also has the new pacing and sender, which were not timed apart.

| thousands of rows/s | first | second | third |
|---|---|---|---|
| 620227fa, `copy-uuid` | 570\* | 812 | 835 |
| Later, `copy-uuid`, now [by page](random-keys.md#by-page-instead) | 634\* | 974 | 859\* |
| Later, `copy` | 984\* | 1,183 | 825\* |
| Later, `roofline` | 1,836\* | 2,299 | 2,021\* |
| `copy` against `roofline` | 54% | 51% | 41% |
| `copy-uuid` against `copy` | 64% | 82% | 104% |

A star marks a round in which the cores waited for their host for about 200 s. The first `copy` ran under the profiler.
The rate of the UUID table is within the noise of the old one. What is clear is the source's CPU, which fell from 66-71 s to 25-30.
At 620227fa, single runs gave 1,026 with no index, 529 with one lane, and 1,609 for 20 million rows to one broker.

### What stands in the way

| the quiet round | seconds | CPU of node, source and brokers, s |
|---|---|---|
| `copy` | 8.45 | 74, 23, 67 |
| `roofline` | 4.35 | 46, 19, 34 |

- **The copy takes 1.65 times the roofline's CPU,** and fills about as many cores once it is under way. That alone bounds it at 60%. Half of the difference is in the brokers, which also store staging, marks and commits. In a profile on four cores, two fifths of their time went into compiling.
- **The first quarter takes 4.8 s, and the other three 3.6 s.** The first chunks take over 2 s through cold code, with 6 to 11 cores busy. A copy of hours does not pay that.

The node's 7.6 µs for a row, by async-profiler:

| threads | µs | of which |
|---|---|---|
| Encoders | 2.8 | Zstandard 1.7 |
| Staging | 1.6 | Packing 0.8, Zstandard 0.2 |
| Readers | 0.8 | |
| Mergers and senders | 0.9 | |
| Collector and compilers | 0.8 | |
| Fetching chunks | 0.4 | All in the first two seconds, as a node keeps a chunk only for a shard that has asked for one |

So the node has no item left that is large and cheap to remove. [Packing](packed-columns.md) has the attempts on the output's compression.
Opening a packed chunk takes 6 µs a row in a new JVM, and under 1 a few chunks later. The profile blamed a `VarHandle` in `PackedColumn.readFractions`, but reading byte by byte was no faster when cold (1.1 and 1.7 s for the first eight chunks, against 1.0 and 1.4).
