# Bytes and CPU for a row

## The problem
In [the main trial](../docs/trial.md), nodes and brokers received about 1,200 bytes for each row, and the nodes took 13 s of CPU for each
million rows. The aims were 650 bytes and 6 s, and at best 450 and 3. **The first is met. CPU is not**, and [the benchmarks](figures-0.4.0.md#the-main-trial) have both figures.

## Compression and layout
One thread, a chunk of 4 MB, the best of twelve passes on a shared machine. `order` and `prose` are the load's rows. `timed` is an
`order` with no note, whose reference and times rise with its id. Bytes for a row, and for `order` also µs:

| | `order`, 215 bytes | `prose`, 225 | `timed`, 112 |
|---|---|---|---|
| Staged, LZ4 | 154 (0.38) | 150 | 53 |
| Staged, Zstandard level 1 | 85 (0.62) | 109 | 30 |
| The same by column, with lengths among the values | 74 (0.68) | 85 | 30 |
| **The same with lengths apart (chosen)** | 72 (0.76-0.96) | 82 | 29 |
| The same, less each value's common prefix with the one before | 72 (1.0) | 82 | 28 |
| The chosen layout, with rows in key order | 70 | 80 | 21 |
| `json`, LZ4 | 186 (1.6) | 179 | 89 |
| **`json`, Zstandard level 1 (chosen)** | 104 (1.8) | 124 | 49 |
| The same at level 3, which takes about twice as long to compress | 112 | 114 | 53 |
| Level 1, with rows in key order | 101 | 121 | 43 |

Higher levels make `order` larger. Key order would save 3% of the output for the load's rows, and 12% where
values follow the key. It was not built, as the merge walks a chunk in hash order. It is the next thing to try, since output bytes are what bounds a copy.

| step in the trial, idle, one run each | bytes for a row |
|---|---|
| Zstandard, and staging by column (d5a3d97) | 707 |
| [Two copies in place of three replicas](staging.md#on-separate-machines), and no fetch of a chunk that the same node staged (dd1a041) | 607 |

Of 600 bytes, about 180 come from the source, 255 are three replicas of the output, and 160 are staging, by the ratios above. So 450 needs staging gone altogether.
A node reads a third of its own shards' chunks, which saves about 20 bytes. Steering all reads to the merger's node would save 40
more, and leave other nodes' connections idle. It was built later, with
other nodes taking what the merger's node has no room for (8fdf49cc), and brought 594 bytes down to 562.

## CPU
async-profiler on three nodes, in seconds. Its timer saw about four fifths of what the system counted.

| threads | before: 38 million rows in 225 s | at cf031ee: 37 million in 75 s |
|---|---|---|
| Compilers | 139 | 29 |
| Reading, ordering and staging | 104 | 97, of which Zstandard 23 |
| Fetching chunks | 15 | 14 |
| Encoding | 48 | 53, of which Zstandard 33 |
| The collector | 9 | 26 |
| Mergers, commits, progress, tables and messages | 160 | 100 |

The rows themselves cost 4.4 s a million here, so 3 s is out of reach on these machines with two compressions. The last row of the
table grows with time and shards, not with rows, and no item in it is over a tenth. It is what keeps the total from 6.

| attempt, one run each | result | kept |
|---|---|---|
| Thresholds of the optimizing compiler 25 to 40 times the default | Compilers 120 s to 24 in the first 105 s, but half as many rows were out. | No |
| Thresholds 10 to 12 times the default, and less inlining (757d76e) | Compilers 28 s, and four fifths as many rows, on hosts that had got busier. | Yes |
| No optimizing compiler for Kafka's client, Jackson and the planner | Compilers 29 s to 21, and the mergers' threads 31 to 35. | No |
| A heap that starts at its limit (cf1f4a3) | The collector 26 s to about 10. | Yes |
| Writing what a chunk's `json` records share only once (7be9890) | Not measured alone. | Yes |

**A wrong guess:** that the nodes' CPU went into rows. Nearly two thirds went into compiling and coordinating.

## A second round
The same profile of 43.7 million rows, in seconds. The machines differed: one of the first run's three was about twice as fast as the others,
and it was gone by the second. So compare shares, not seconds.

| threads | d131773, in 147 s | about 52cb872e, in 125 s |
|---|---|---|
| Encoding | 88, of which Zstandard 57 | 101, of which Zstandard 62 |
| Reading, ordering and staging | 148, of which Zstandard 32 | 147, of which Zstandard 30 |
| Fetching chunks | 23 | 5 |
| Compilers | 48 | 50 |
| Mergers and planners | 70 | 71 |
| Commits, sending and progress | 48 | 64 |
| Messages between nodes, and start-up | 40 | 30 |
| The coordinator's tables | 18 | 8 |
| The collector, the relay and the rest | 44 | 38 |
| Of all that, the first touch of memory | 39 | 9 |

The rows alone cost 5.8 s a million on the second set, of which the two compressions are 2.1. Compiling is 1.1 s. The other 4.8 s go
with time and not with rows: three nodes that copy 4,000 tables spend one to one and a half cores on commits, polls and plans, however slow
the brokers are. So 6 s needs a faster processor or faster brokers, and 3 s needs one of the compressions gone as well.

| attempt | result | kept |
|---|---|---|
| A young generation of 768 MB, and then of an eighth of the heap | 10.1 s a million to 8.7, 8.0 and 7.6 on the same machines. | Yes |
| Read on the merger's own node | Fetching 23 s to 5, and messages 40 to 30. | Yes |
| No matches under 7 bytes in staging | Its Zstandard 0.62 to 0.56 µs a row, for 1% more bytes; for `prose` 0.99 to 0.82, for 3%. | Yes |
| Fewer passes over waiting tables | The coordinator 18 s to 8, and planners 22 to 18. | Yes |
| Huge pages | Within the noise between two runs. | No |
| One call to Zstandard for a batch, in place of a stream | 0.90 against 0.95 µs a row. | No |
| LZ4 for staging | Not built. It would save about 0.5 s, and bring a row to 700 bytes. | No |

**A wrong guess:** that most of the CPU was overhead which could simply be removed. Half of it is rows, and the rest has no item over 4%, but for the compilers.

## On one machine
`tidemark bench` on 8 cores, 0.3.0 and 78f9ad8 alternately, each checked exact. Fewer bytes pay for Zstandard even here.

| | 0.3.0 | new |
|---|---|---|
| `copy rows=10000000 flush=none`, thousands of rows a second | 369, 411, 393 | 422, 431, 489 |
| Its node's CPU, s | 82, 75, 71 | 79, 71, 67 |
| `copy-eight flush=none` | 560, 582, 637 | 541, 569, 679 |
| Its node's CPU, s | 72, 67, 62 | 78, 71, 62 |
| `drain flush=off changes=1000000` | 168, 135, 153 | 298, 169, 191 |

## One table on separate machines
As `json`, to one partition, at a4eb618 with plain batches. The time includes the nodes' start. One run each.

| | 0.3.0: s, bytes for a row | new | |
|---|---|---|---|
| 8.7 million `order` rows | stopped at 98 s, with 4.8 million rows out | 47.6, 746 | Stopped before the check. An earlier run of each: 5.4 million rows in 88 s, and 52.6 s. |
| 4 million `prose` rows | 76.5, 1,385 | 45.4, 861 | Stopped before the check. |
| 400,000 `wide` rows | 67.9, 10,908 | 19.7, 5,793 | Both exact. |

With `order` rows, a wall-clock profile had the table's sender waiting for its partition 96% of the time, at 200,000 rows or 21 MB a second, and the
readers idle for four fifths of it. That is about what a 64 KB buffer carries over a round trip of 2 to 3 ms. So only fewer bytes, more partitions
or a larger `replica.socket.receive.buffer.bytes` make one table faster. Flink CDC was not run on these machines.
