# The speed of a copy

## The problem
The aims: one table to one partition at 3.5 times Flink CDC as `json`, or 80% of eight bare `COPY`
streams as `arrow`; eight tables at 4 times; 75% of that under 60,000 writes/s; 70% with no index; and
4 s of node CPU for each million rows. [docs/benchmarks.md](../docs/benchmarks.md) says which are met.
This file says where the time goes, and what was tried.

The figures here are single runs on a shared machine, unless a count is given. One build gave 870k to
1,280k rows/s on the same 16 cores within an hour, so only CPU times and traces are good evidence.

## Profiles
async-profiler, PostgreSQL 18, 20 million rows in eight tables as `json`, 16 cores, at d8b84fc. That run did 2.2
million rows a second. The slower machine of the benchmarks needs about 1.7 times the CPU for the same work.

| a row costs | µs | of which |
|---|---|---|
| PostgreSQL | 1.1 | turning values into text |
| Reader | 1.0 | LZ4 0.26, ordering and packing 0.2, parsing 0.1 |
| Fetcher | 0.14 | |
| Encoder | 1.0 | LZ4 0.48. For `arrow`, Zstandard is about two thirds |
| The node's compilers and collector | 0.7 | compilers 0.49, over some 950 methods |
| The rest of the node | 0.6 | |
| Broker | 1.6 | compilers 0.3; new pages for the page cache 0.32; opening batches 0.08 |

That is 6 µs, against about 1.5 for a bare `COPY` stream and its reader, and no item is over a fifth.
**So CPU is the limit for eight tables**, where 13 of the 16 cores were busy. It is also why `arrow`, at 5 µs, cannot
reach 80% of bare `COPY` on the same cores. Four more things hold a run back.

**One partition.** A broker opens, checks and writes a partition's batches one after another. Timers in the
sender showed it never idle after the start, while readers waited: a batch of 17,000 `json` rows was stored every 9
to 15 ms, and a fifth of the time went on ending one transaction and beginning the next. So one `json` partition takes 1.2 to 1.9 million rows a
second here. In a wall-clock profile, writing to the page cache was the broker's largest item. A virtual machine pays for each page that it touches
first: `dd` wrote 410 MB/s to new pages, and 2.4 GB/s to pages just freed. `partitions = N` is the way past one partition.

**One staging partition.** A lone broker syncs each staged chunk under that partition's lock. In a
wall-clock profile of a busy machine it held the lock for 5.8 s of a 9.3 s copy. Replicated brokers do not sync. Without the
sync, `arrow` levels off at 2.0 to 2.7 million rows a second, with slots half idle. Its readers then wait for staging and its
merger for the sender, but widening either changed nothing (see below). What binds it on 32 cores is not settled.

**A cold start.** The first quarter of 20 million rows takes 1 to 3.5 s longer than each later one. The barrier
and the survey take 0.2 s, and the first chunks pass through interpreted code in reader,
encoder and broker. So a copy of 5 million rows is markedly slower than a long one.

**Writers.** 60,000 writes/s kept PostgreSQL and the load busy on about 4 cores of the 16. The merger's thread was a quarter busy, so
reconciling is no limit. But changes made the shard commit every 20 ms. Each commit cut a batch short and closed the
partition until its markers were written. The first two attempts below are for that, and brought a short copy from about half
of the idle rate to 80%. A long copy still loses more. Much of that seems to be the one disk, which the source's log shares with Kafka's gigabytes:
on a RAM disk, on another machine of the same kind, the three loaded copies were 22 to 60% faster. A wall-clock profile of eight tables under writes, at 1.1 million rows a second, had 22 cores busy, nearly ten of them in
PostgreSQL. The broker spent 23 s in syncs during those 18 s, and a batch's round trip took 87 ms, not 27. So a chunk waited 1 s for its commit, not 0.5 s,
and the steering that protects lag held the copy back: slots stood idle 44% of the time.

**With no index**, nothing can be emitted until the scan has ended. Warm, the scan takes 0.29 µs a row on
eleven slots and the output 0.55, which allows 65% of the keyed rate. Cold, the scan took 2.9 s of 8.8.

## Attempts
Rows marked * were a constant or an option changed for the run, or were tried outside the repository, and have no commit.

On 32 calm cores, with 20 million rows and `flush=none`. **The output of these runs was not checked**, and two runs of one
build differ by up to 15%.

| attempt | thousands of rows a second | kept |
|---|---|---|
| Commit every 250 ms while output is backed up, and not every 20 (da1b6e8). | Under 60,000 writes/s, 10 million rows: 535, 679, 736 before; 832, 801, 774 after. Idle: `json` 802, 927 and 829, 937; `arrow` 1,055 and 1,354. | Yes |
| Also space commits by their bytes, by up to 100 ms (2480aa7). | With a fixed 200 ms, eight tables: 1,850 to 2,029, and broker CPU 48 s to 39. | Yes |
| Commit every 500 ms when backed up.* | `json` 931 to 861. | No |
| Read the next chunk while the last is staged (c583337). A connection had been idle 60% of the time. | `arrow` 1,477 to 1,653; eight tables 2,009 to 1,936. | Yes: it spares connections, which users ration. |
| 27 connections, not 16, before that change.* | Eight tables 1,954 and 1,822; `arrow` 1,474 against 1,354. | No |
| Batches of 8 MB (c62eb21). | With the next two rows' changes: `json` 983 to 1,105, `arrow` 1,598 to 1,720, eight tables 1,936 to 1,874. | Yes |
| Go on overlapping from one turn of the sender to the next.* | `json` 931 to 983. By the timers it can save only 2%. | No |
| Allow 24 chunks in flight from the start, not 8.* | The first quarter gained no more than the others. | No |
| Time a batch's head start by the last batches, not by a run's first request (2e6c0b6). | `arrow` 1,653 to 1,598. On 16 busy cores, one batch in eight was refused. | No |
| Three staging writes at once, 12 chunks fetched ahead, twice the sender's buffer.* | `arrow` 1,581. Twice the tasks, 24 connections, or chunks of 8 MB, on 16 cores: 1,716 to 1,760 against 1,725. | No |
| A heap that starts at its full size (e9e6a7d). | With huge pages and a large young generation: eight tables 1,936 to 2,363; one table unchanged. On 16 cores, the larger young generation alone cut pauses from 1.3 s to 0.3 s, and huge pages alone cut nothing. | Yes, without huge pages |
| Hash a staged chunk as a stream (a553fdd). The one-call form had been compiled for rows' short keys. | That step: 1.3 to 8 GB/s. | Yes |
| No compression of output.* | Eight tables 801. | No |
| Fill the page cache first, so that the broker reuses pages.* | On 16 cores beside other work: `json` 968 to 1,388, `arrow` 1,294 to 1,724, though the other work also halved meanwhile. | A test only |

Earlier attempts, on 16 shared cores. Rates are for `copy`, unless stated.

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

The first attempts, on 32 cores under a load average of up to 100:

| attempt | result | kept |
|---|---|---|
| Put a commit off, by 250 ms at most, while full batches and a later commit wait. Timers showed a quarter of the sender's time between transactions. | With the next row (99cec5d): 506k, within the earlier range. | Replaced by da1b6e8, which spaces commits where they are made. |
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
- *LZ4 that knows the record's template,* and so need not search. It could save a twelfth of the CPU, but would find no match inside values, and store more.
- *Holding back a batch's last byte until the one before is stored.* No batch could overtake, but each would wait for the last one's replication.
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

## Against the baseline
An idle copy of 5 million rows with default settings is no faster than at `3b5f214`. It is mostly cold start and syncs, which no change here touches. The gains are under writes, and in long copies.

## Wrong guesses
- *The disk is the limit.* A virtual machine's first touch of its memory is slow: `dd` with syncs gave
  323 MB/s at first and 1.4 GB/s after. But neither touching the memory first nor a RAM disk helped a short, idle copy much.
- *`arrow` stalls somewhere, at 1.25 million rows a second.* On a calm machine the same code did 2.1
  million, and 2.8 in its later quarters, with 13 of 16 cores busy. So there is no stall in
  the code at that rate.
- *The partition's lock is idle half of the time, so a third batch would fill it.* It did not. Batches
  ended at even intervals, as behind a full lock; CPU samples probably miss its holder's waits.
- *Under writes, the copy is short of CPU.* Much of it was the commits. The profile showed nothing, as a closed partition costs no CPU.
- *The head start holds `arrow` back,* as it was 5 ms and a batch needs less. With a shorter one the rate stayed.
