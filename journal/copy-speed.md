# The speed of a copy

## The problem
The aims: one table to one partition at 1.2 million `json` rows a second, or 3.2 million as `arrow`;
eight tables at 2.8 million; 75% of that under 60,000 writes/s; 70% with no index; and 4 s of node CPU
for each million rows. **Only the one for tables with no index was met** in the runs below.
In the later runs of [docs/benchmarks.md](../docs/benchmarks.md), it was narrowly missed.

## Where it stands
`tidemark bench` at 497fb8a: PostgreSQL 18, one node, one broker that syncs, 32 virtual cores. Every
figure in this file is a single run. One setting varied from 364k to 580k rows/s with the host's other
work, so differences under a third are weak evidence. The late rate is that of a copy's second half.

| | rows | rows/s | late rate | node CPU per million | note |
|---|---|---|---|---|---|
| `copy` | 12M | 536k | 550k | 8.0 s | busy host |
| `copy` | 5M | 631k | 856k | 8.2 s | with the last JVM options below |
| `copy-arrow` | 20M | 1,095k | 1,256k | 5.7 s | |
| `copy-eight` | 16M | 1,480k | 1,975k | 7.1 s | 24 connections |
| `copy-no-index` | 5M | 498k | 831k | 12.6 s | first row after 4.0 s |
| `copy-loaded` | 5M | 282k | 321k | 13.6 s | the source used 113 s of CPU in 18 s |

Before these changes (284ed4d): `copy` 416k and 580k, `copy-arrow` 973k (10M rows), `copy-eight` 1,292k
(10M rows). The gain is therefore not established.

## Profiles
async-profiler, on a machine with a load average over 100, which inflates each figure.

- **A node, 5 million `json` rows: 78 s**, start-up included. The JIT took 31 s, readers 13, encoders 10,
  fetchers 2, and the 16 shards' threads 14, nearly all of it for commits and polls and not for rows.
  So a row costs about 5 µs, of which the two LZ4 passes are 1.5. For `arrow` it is 4 µs, of which
  Zstandard is 1.0. The rest does not grow with the rows, but a copy of seconds pays it in full.
- **The broker: 58 s.** The JIT took 22 s. Checking the records of batches took 0.4 µs a row, under the
  partition's lock, as do the write and the sync.
- **PostgreSQL: 2.3 µs a row**, spread over turning values into text. Nothing there is ours to remove.

Source, node and broker together need about 8 µs a row when warm. 2.8 million rows a second would be 23
cores, kept busy.

## Attempts
Rates are for `copy`, unless stated.

| attempt | result | kept |
|---|---|---|
| Put a commit off, by 250 ms at most, while full batches and a later commit wait. Timers showed a quarter of the sender's time between transactions. | With the next row (99cec5d): 506k, within the earlier range. | Yes. Changes that share the shard may show 250 ms later. |
| Two staging writes per shard at once, and 24 request threads in the embedded broker, so that readers cannot tie them all up. | As above. | Yes |
| Two batches in flight, on two connections (`Overlap`; tried in b2636a2). | 321k to 413k on a busy host; 486k to 576k on a calm one, with one shard. | Yes. A batch that overtakes is refused and sent again, and the broker logs an error. |
| No sync of output. | 580k to 652k. | No |
| Source and broker on a RAM disk. | 506k to 627k; `arrow` 1,255k. | A test only |
| One shard instead of 16. | 486k against 506k. Broker CPU fell from 29 s to 15, node CPU from 49 to 41. | No |
| Zstandard, with chunks of 8 MB. | 582k against 580k. | No |
| Chunks of 12 MB. | 388k against 413k; eight tables, with 28 connections, 1,348k against 1,292k. | No |
| Transparent huge pages. | 364k to 393k; node CPU 49 s to 46. | No: within the noise, and only Linux knows the option. |
| Higher thresholds for the optimizing compiler. | 393k to 321k; node CPU 51 s. | No |
| No optimizing compiler for Kafka's client, Jackson and the planner; huge pages; a fixed heap. | 631k; node CPU 41 s against 49. | No: three changes in one run, and it would slow following for good. |
| No staging, and references to it. | See [staging.md](staging.md). | No |

## Wrong guesses
- *The disk is the limit.* A virtual machine's first touch of its memory is slow: `dd` with syncs gave
  323 MB/s at first and 1.4 GB/s after. But neither touching the memory first nor a RAM disk helped much.
- *Only the broker's serial work is.* `arrow` spares it nearly all of that, and stops at 1.25 million
  rows a second with the broker and most cores idle.

## What is not explained
Why `arrow` stops there. A wall-clock profile on the busy machine showed readers parked for two thirds
of their time, start-up included, and staging as 44% of the rest. The sender spent 43% of the time
writing and 28% waiting for the last commit's markers, but queues for the CPU stretch all such waits.
The next step is that profile on a quiet machine. Keyless tables and the tie were not timed on one.
