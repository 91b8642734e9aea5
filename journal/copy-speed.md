# The speed of a copy

## The problem
The aims: one table to one partition at 3.5 times Flink CDC as `json`, or 80% of eight bare `COPY`
streams as `arrow`; eight tables at 4 times; 75% of that under 60,000 writes/s; 70% with no index; and
4 s of node CPU for each million rows. [docs/benchmarks.md](../docs/benchmarks.md) says which are met.
This file says where the time goes, and what was tried.

The figures here are single runs on a shared machine, unless a count is given. One build gave 870k to
1,280k rows/s on the same 16 cores within an hour, so only CPU times and traces are good evidence.

## Profiles
async-profiler, PostgreSQL 18, 10 million rows, 16 cores, at 1f0da5d on a calm machine.

| a `json` row costs | µs | of which |
|---|---|---|
| PostgreSQL | 1.4 | turning values into text; 0.08 to find the chunk's bound |
| Reader | 1.2 | LZ4 0.28, the socket 0.2, ordering and packing 0.28, hashes 0.1 |
| Fetcher | 0.16 | |
| Encoder | 0.83 | LZ4 0.43. For `arrow`, Zstandard is about 0.6 of 0.9 |
| Broker | 0.9 | 0.29 under the output partition's lock |

That is 4.5 µs, so 16 cores could do 3.5 million rows a second. Four things keep a run below that.

**One partition.** A broker opens, checks and writes a partition's batches one after another. A trace of
the sender showed it never idle after the first second, with a batch of 17,000 rows stored every 10 ms,
while readers waited. Once the readers had finished, a batch took 6 ms. So one `json` partition takes
1.3 to 1.9 million rows a second here. `partitions = N` is the way past it.

**One staging partition.** A lone broker syncs each staged chunk under that partition's lock. In a
wall-clock profile of a busy machine it held the lock for 5.8 s of a 9.3 s copy. That is the next limit,
and for `arrow` the first once there are cores to spare. Replicated brokers do not sync.

**A cold start.** The first quarter of 5 million rows takes 1.9 s and each later one 0.65 s. The barrier
and the survey take 0.2 s, and the first chunk needs 0.6 s to pass through interpreted code in reader,
encoder and broker. The JIT compilers are 20 to 30% of the node's CPU and 36 to 43% of the broker's.
With eight tables every core is busy, so that work comes straight off the rate. It is also why a node
needs about 5 s for each of 5 million rows, and 2.3 s for each further million.

**Writers.** 60,000 writes/s kept PostgreSQL and the load busy on about 4 cores of the 16, and added 5 s
of node CPU and 4 s of the broker's to a copy of 6 s. The merger's thread was a quarter busy, so
reconciling is no limit. Changes to the table go through the same partition as its rows. The
first row came after 1.0 s and not 0.3 s.

**With no index**, nothing can be emitted until the scan has ended. Warm, the scan takes 0.29 µs a row on
eleven slots and the output 0.55, which allows 65% of the keyed rate. Cold, the scan took 2.9 s of 8.8.

## Attempts
Rates are for `copy`, unless stated. Rows marked * were tried outside the repository and have no commit.

| attempt | result | kept |
|---|---|---|
| Leave the socket alone for 1 ms during a `COPY` (b805da5). | A bare reader, 116 chunks each way: the server's CPU fell from 1.49 to 1.33 µs a row, and the reader's from 0.41 to 0.15. | Yes |
| Space overlapping batches apart, and go on with two after a refusal (b805da5). | Refusals fell from 9 in 5 million rows to between 2 and 7 in 10 million. Each had cost an estimated 45 ms. | Yes |
| Three batches in flight.* | 150 refusals; 840k against 947k. Batches that wait for a lock do not keep their order. | No |
| Read sorted rows ahead, 32 at a time (1cd60a3). | Walking a scan's piece: 0.30 to 0.16 µs a row. A chunk: 0.14 to 0.12. | Yes |
| More pieces, and more of a slot's memory for them (7dcb19a). | A profile showed pieces of 56 MB spilling from 46 MB, for a fifth of the readers' time. | Yes |
| Timestamps of the `debezium` format from bytes, not by patterns (0aa536c). | 606k to 851k; node CPU 52 s to 32. | Yes |
| `tail` of `arrow` from bytes (0aa536c). | 280k to 565k. | Yes |
| Staging not synced (`flush=none`, 71d1345). | 1,164k and 1,177k against 1,057k and 1,278k. | As a benchmark setting |
| Batches of 1 MB.* | 1,038k and 1,167k, against the same. | No |
| Heaps sized beforehand, huge pages, and the parallel collector in the broker.* | 854k and 1,087k, against the same. A virtual machine pays for each page that it touches first. | No |
| The JVM's ahead-of-time cache, trained on a copy.* | Three pairs: 993k to 1,047k against 956k to 1,001k; node CPU 24.9 s against 28.0. | No: it needs a training run on each JDK. |
| LZ4 at acceleration 4 for staging.* | 0.41 to 0.27 µs a row, and 4% more bytes. | No: only the native library has it, which a `noexec` temporary folder cannot load. |
| Binary `COPY`.* | The server's CPU falls from 1.33 to 1.08 µs a row. | No: the node would have to print every type as the log does. |

Earlier attempts, on 32 cores under a load average of up to 100:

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

## Not built
- *Several staging partitions for each shard.* It would lift `arrow`'s limit on a lone broker. It changes
  marks and trimming, and lanes already do the same for the tables that need it.
- *Two scans of a table with no index,* the first for a quarter of the hashes. Output would start a third
  sooner, and the source would do twice the work.
- *Running made-up rows through the code as a node starts.* It would only move the cold start off the clock.

## The other commands
Each was timed once with `tidemark bench` on 5 million rows, where `copy` did about a million a second.

| | `json` | `arrow` | |
|---|---|---|---|
| `verify` | 509k | 711k | It has one connection, and one `COPY` stream gives about 700k. |
| Repair of a right table | 709k | 675k | |
| `tail` | 607k | 565k | |

Rows of two integers copied at 2.7 million a second, and rows of 2,000 bytes at 290 MB/s. With 4,000
tables, `status` took 1.7 s, `verify` 14 s and a repair of all 16 s. The two worst gaps were `debezium`
and `tail` of `arrow`, both in the table above.

## Wrong guesses
- *The disk is the limit.* A virtual machine's first touch of its memory is slow: `dd` with syncs gave
  323 MB/s at first and 1.4 GB/s after. But neither touching the memory first nor a RAM disk helped much.
- *`arrow` stalls somewhere, at 1.25 million rows a second.* On a calm machine the same code did 2.1
  million, and 2.8 in its later quarters, with 13 of 16 cores busy. So there is no stall in
  the code at that rate.
- *The partition's lock is idle half of the time, so a third batch would fill it.* It did not. Batches
  ended at even intervals, as behind a full lock; CPU samples probably miss its holder's waits.
