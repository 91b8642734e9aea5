# Runs of 0.6.0 at full scale

## The questions

1. **Does anything grow in two hours at 60,000 writes/s over 4,000 tables?** Heaps, spill folders and internal topics must stay level, with a retention, steady table sizes
   and daily maintenance sped up. PostgreSQL needs about 8 cores for this rate, and three stock brokers with 4,000 topics need 24 by [Sizing](../docs/sizing.md). With three nodes and
   the writers that is 48 cores on eight machines, which one machine of 32 cannot give.
2. **Does a power loss of all brokers, or of the source, in mid-copy end exact or in a stop?** Killing a process keeps the page cache, so only machines that lose their
   unsynced writes can tell. It takes three brokers, a source, a machine for nodes and one for the checker.
3. **Is the output exact when 100 of 1,000 small nodes are killed at once during the copy?** They take about 70 GB and 20 cores when idle, beside the brokers and the source.
4. **Does the copy reach 2.1 GB/s over 400 GB from the store, and 600 MB/s from PostgreSQL with standbys?** One machine cannot show what replication over a network allows.
   A fifth of the size comes first, on 10 nodes and 12 brokers, to see what binds. The whole takes about 60 brokers for their disks alone.

All machines were virtual, with AMD EPYC cores and 4 GB for each, joined by tunnels that use those cores. Their hosts were shared: at times 25 to 40% of a machine's CPU was stolen.
The speed of such machines varies up to twofold, and each figure is one run.

## Two hours

This was 163ee8ba, which predates the release's work on speed. PostgreSQL 18 and each of three stock brokers had 8 cores, and each of three nodes had 4. There were about 4,010 tables with 8.2 million rows, and a topic for each.
The only settings were a retention of three minutes, and segments of ten minutes or 100 MiB.

`load` makes tables grow, so other writers used its tables and weights. A commit was one statement that updated some rows of one table, or deleted and inserted them. It had **21 writes on average**, and the mean rate was 59,540 writes/s.
A "day" passed every two minutes. It made and dropped a partition and a scratch table, truncated and reloaded a table, added a column, and ran `VACUUM`, `VACUUM FULL`, `REINDEX` and a concurrent index build.

The two hours began once all tables were live. These are the highest samples of each half hour, in MiB. Topics are counted on one broker's disk, each minute.

| | first | second | third | fourth |
|---|---|---|---|---|
| Any node's live heap | 76 | 56 | 53 | 53 |
| Its resident memory | 2,299 | 2,308 | 2,198 | 2,146 |
| Its spill folder | 0.15 | 0.15 | 0.15 | 0.15 |
| `_journal` | 1,323 | 1,372 | 1,386 | 1,337 |
| `_checkpoints` | 159 | 184 | 215 | 194 |
| `progress` | 127 | 122 | 111 | 119 |
| `_beats`, `_lead` and `_runs` | 41 | 41 | 41 | 41 |
| `early`, `_mail`, `_parked` and `_windows` | 219 | 0 | 0 | 0 |
| `_chunks` and `_staging` | 199.7 | 200.1 | 200.4 | 201.0 |
| `_catalog`, `_receipts` and `schemas` | 0.58 | 0.69 | 0.79 | 0.89 |
| The tables' topics | 3,500 | 3,380 | 3,302 | 3,302 |
| Kafka's own `__transaction_state` | 106 | 206 | 321 | 442 |
| Log that the slot held | 58 | 74 | 52 | 36 |

Heaps, spills, threads and open files were level, and no node logged a warning. **Three rows did rise:**

- The catalog, its receipts and `schemas` gained 7 KiB a "day", in which two tables came and went.
- Staged chunks are freed a segment at a time, and the small daily copies filled none.
- Kafka compacts a partition of its transaction log once a segment has 100 MiB. The largest had reached 70, so the run did not see that happen.

The live heap is from a histogram every five minutes. At first it read 220 MiB, but about 175 of those were filler that the parallel collector leaves in place. The table leaves that out.

**The output was exact.** A `read_committed` consumer read all 482 million records with no hole in `seq`, and its sums equalled the source's for 4,010 tables. It had no rows left of the 131 dropped ones.
`verify` agreed once writes had stopped, in 4 minutes. Begun beside the writes it took 9, and found 4,008 tables exact. The other two were dropped meanwhile; it waited for them, and then said that they had "not been started".

**Lag passed 5 s.** In `status` its median was 1.9 s, and one of 120 samples was over 5 s, at 10.9. The consumer's worst record was over 5 s in 38 of the 120 minutes. In 18 of those it was up to 66 s behind while `status` was not;
that began when its own machine lost 55% of its CPU. In the others it reached 18 s.

The first start was slow. Lag reached 62 s while the relay read the catalog for each transaction that published tables, and the copy of 1 GB took about 9 minutes where `check` forecast 37 s. That read has since been removed.

## Power losses

PostgreSQL 18 had 107 tables with 3.7 million rows, the hard cases among them, and took 5,000 writes/s. Three stock brokers had a machine each. Three nodes, with
`max_read_mb_s = 16` in all runs but the first, stayed up. A power loss kills the programs, closes no connection, and drops what they had not synced.

Each run was judged by `verify`, by a new consumer, and by **a `read_committed` consumer that ran throughout**. Both consumers check `seq` and `pos`, and compare a sum of each table's rows with the
source. The running one also checks that a `seq` which comes again has the same value.

### All brokers

Left alone, the brokers lost everything since the pipeline began, which is the easy case. A real kernel writes some files back before others. So the later runs synced the whole disk in mid-copy, then
kept syncing only some logs, and cut the power 3 to 10 s later.

| build | logs that were kept synced | what Tidemark did | after the command that it named |
|---|---|---|---|
| 163ee8ba | None, and no first sync | Stopped, as the catalog was lost | Exact |
| 163ee8ba | None | All shards stopped, as the journal's end was lost | Exact |
| 163ee8ba | Journal and catalog | Five shards stopped, and four other tables failed | **One table wrong** in the running consumer: 12,251 `seq`s came again with other values |
| 163ee8ba | The same | Three tables failed | **Nine tables wrong**, and 354,622 such `seq`s |
| 697232e8 | The same | 19 tables failed | Exact |
| 697232e8 | The same. Tables had up to four lanes, the copy had just ended, and the source lost power a second later. | Four tables failed | Exact |
| 697232e8 | All but the tables' topics and `early` | Four shards stopped. After `new-epoch`, 29 tables still needed `resnapshot --fresh`. | Exact |
| 697232e8 | Journal, catalog, staged chunks, and half of the tables' topics | All shards stopped, as checkpoints were older than output | Exact |
| 697232e8 | Journal, catalog and staged chunks | Went on, and wrote the lost records again | Exact, with no command |

**The bug.** A shard kept its journal, but lost its last checkpoints, their committed output and the staged chunk. Its merger began again from the older checkpoint, found no later record in the topic, and took that as
proof that none had been emitted. So it left the chunk out, to be read again, and gave its `seq`s to other records. But a lost chunk is itself evidence that Kafka has lost acknowledged data, and then an empty topic proves nothing.
Since 697232e8 any lost chunk fails its table. `verify` and the new consumer called both wrong runs exact: only a consumer that had read the lost records could tell.

Only `json` was tried, and the nodes never lost power with the brokers.

### The source

| build | run | result |
|---|---|---|
| 163ee8ba | Started again after 2 s | Exact. The checker found it so at every position too. |
| 163ee8ba | `synchronous_commit = off`, as in the runs below; down for three minutes | Exact |
| 163ee8ba | Up to four lanes, and just after a checkpoint | Exact |
| 697232e8 | Up to four lanes | Exact |

None needed a command, or had a gap. **The checker gave no verdict in the last three.** Twice its own connection never noticed the loss. With `socketTimeout` set,
it took the driver's "inactive copy operation", which has the state 55000, for a lost slot.

## A thousand nodes

This was bed54032 at default settings, on PostgreSQL 18 with 4,007 tables and 24 million rows, beside 60,000 writes/s. Twelve stock brokers had 4 cores each, and `up` gave the nodes heaps of 512 MB.

**They did not fit on 40 cores,** as those of 0.4.0 did beside three brokers. With 843 nodes up and more starting, the ten machines were full, and lag was 100 s. An idle node took 2.4% of a core before the tunnel's share: 0.9 to follow the catalog,
0.9 in its main loop, and 0.2 to ask each broker. It held 40 connections and 80 MiB. So 800 nodes were moved to eight more machines of 8 cores, and the copy was paused until all were up.

| fault in mid-copy | worst lag |
|---|---|
| 77 nodes were killed at once, 12 more within 2 s, and 11 after 15 s. That was a slip in the timing, so they were started again. | 10.6 s |
| **100 were killed within 0.1 s,** among them the relay, the coordinator, six mergers and six readers. | 12.0 s. It was 1.5 s again 16 s after the kill. |

Lag also reached 7.7 s once with no fault. **The output was exact** by `verify`, and by a consumer that ran throughout, over 24.9 million rows and 33 million records. No table had a gap, a repair or a `truncate`.

## The copy's rate from the store

Five [generated](../docs/store.md#generated-tables) giants of equal size stood beside the 4,003 usual tables, so **no source disk was read**. A row counts as 200 bytes, and went out as `json`, into a topic for each table. The writers held 60,000 writes/s.
Nodes and brokers had a machine of 4 cores each. "Tuned" brokers have `num.replica.fetchers=4`, and -1 for `replica.socket.receive.buffer.bytes` and both `socket.*.buffer.bytes`. Rates are over 10 s each.

### A fifth of the size

There were 80 GB, 10 nodes, 12 brokers and three replicas of the store. With `max_connections = 46`, the pipeline chose 16 shards, and 7 partitions for each giant. The first four rows are stretches of one copy, with restarts between them.

| build | brokers | other settings | MB/s | worst lag, s |
|---|---|---|---|---|
| 4e4d52ee | stock | | 68 to 96 | 3.7 |
| 4e4d52ee | stock | `added_lag_ms = 8000` | 91 to 147 | 11.9 |
| 4e4d52ee | tuned | | 239 and 257, and then 129 as a giant ended | 3.8 |
| 5035c29d, whose rule for longer waits was taken back | tuned | | 84 to 341; mean 217 | 6.0 |
| bed54032 | stock | `partitions = 24` | 79 to 253; mean 170 | 4.5 |

At the defaults, readers were parked 97% of the time and mergers 93%, while the senders were never idle: about half of their time went to writes, and a third to waiting for the last commit's markers.
A stock follower's small window, over a round trip of 8 to 20 ms, held replication back. Three brokers had 30 to 50% of their CPU stolen, and a commit over 250 tables waits for every broker. `status` rightly named the brokers.
The giants went unequally: one was done when the others averaged 45%.

This output was **not checked**. Its audit was cut off after 280 s, when it had read 388 million records.

### 400 GB

There were 2 billion rows, 32 nodes, 48 **tuned** brokers, and five replicas of 8 cores, with `max_connections = 134`. The pipeline chose 64 shards, and 26 partitions for each giant.

On bed54032 it showed no tables for 191 s, while it opened its 56 further shards one after another. On f672bbee, which opens 16 at a time, raising a pipeline from 8 shards to 64 took 34 s on the same brokers.
The run itself was of 6a0c0ff3, with `shards = 64` in the config.

**The target of 2.1 GB/s was missed. The copy took 1,010 s, which is 396 MB/s.**

| seconds | what happened | MB/s | worst lag, s |
|---|---|---|---|
| 0 to 45 | The first rows came. The small tables were live 20 s later. | | 5.2 |
| 45 to 200 | Default settings | 182 to 720 | 4.3 |
| 200 to 290 | All nodes were restarted at once, with `max_slowdown_percent = 0`. | mean 345 | 27 |
| 290 to 425 | No fault | 249 to 1,007; mean 700 | 13.9 |
| 425 to 500 | A broker and a node with three shards were killed. The broker was started after a minute. | 26 to 865 | 16.6 |
| 500 to 1,010 | No fault. The first giant ended at about 880. | mean 375 | 10.0 |

Lag was over 5 s in a tenth of the samples. Nodes and brokers used a quarter to two fifths of their cores. Two things bound the rate by turns, and `status` named each:

- **The brake,** also with `max_slowdown_percent = 0`. Readers spent 16 to 26% of their time in its cap, and the log said that the copy strained the primary. Yet the reads were to go to the replicas, and the writers held their rate.
  It seems not to take the replicas in a store's URL for standbys. With a margin of 0 only its coarse signs can fire: a mark's commit time, and the writers at work. Their readings were not recorded.
- **The commits' round trips.** Senders spent 44% of their time on writes, and 40% waiting for markers. Each commit waits for the slowest broker, and one had 68% of its CPU stolen during the worst dip.

**The output was exact,** over 2.04 billion rows and 2.07 billion records. `audit` could not run, as the store had let its log's beginning go. So its own code checked and summed the output in 130 parts, and the sums
were compared with a scan of the replicas after writes had stopped.

## The copy's rate from PostgreSQL with standbys

This was f672bbee on the same 32 nodes and 48 tuned brokers, with `max_connections = 46` and **no writes**. Forty tables had 70 million rows, which were 12.8 GB as text and 14 GiB on disk. Five standbys had 3 cores and
12 GB each. The primary had 32 GB, and the disks had room for 9 GiB more, so the data was smaller than the question asks.

**The target of 600 MB/s was missed.** The copy took 59 s from the nodes' start, which is 217 MB/s, and its best 10 s gave 440. The worst lag was 2.4 s, and `verify` found every table exact.

The standbys' cores were full, as `status` suggested. So a core gave about 25 MB/s, with the tunnel and the stolen time. Their disks read over three times the bytes that they sent. Why was not traced.
