# The figures of 0.4.0

These are the measurements that the manual gave for 0.4.0 and earlier, and "default settings" are that release's. It wrote most records outside
transactions, and had PostgreSQL stream open ones. Later releases do neither, which costs time.

## The main trial

Three new nodes with default settings copy 4,003 tables from PostgreSQL 18 to three stock brokers. Each process has its own virtual machine
of 8 AMD EPYC cores. [The trial](../docs/trial.md) has the commands; here they had `--rows 40000000`, and beside writers `--rate 15000`.

### From an idle source

**0.4.0 is 3.2 to 3.9 times as fast as 0.3.0.** The two took turns on the same machines and the same 43.7 million rows.

| | 0.3.0 | 0.4.0 | target | |
|---|---|---|---|---|
| Seconds until every table is live | 387, 390, 379 | 119, 100, 107, 105, 101 | 2.5 times as fast | **met** |
| Bytes received for each row | 1,220, 1,209, 1,215 | 568, 562, 563, 566, 563 | 650 | **met** |
| Node CPU seconds for each million rows | 17.0, 16.9, 15.8 | 11.5, 9.6, 9.0, 9.3, 9.7 | 6 | missed |

Each run was checked exact, but for that of 100 s, whose check was not run. The last two runs of 0.4.0 are of 56c54c54, a few fixes before
the release, and the others of builds from the hour before that.
The machines' traffic went through tunnels that use their cores, with a round trip of 2 to 5 ms, and their hosts had other tenants.

| what bounds it | measured | 0.4.0 |
|---|---|---|
| The source | A bare `COPY` of every table over 11 connections takes 32 s. | 27% to 32% of that rate; the goal is 60%. |
| Replication | A stock follower fetches 16 to 25 MB/s from each leader, so the 3.9 GB of output need 52 to 81 s. | 100 to 119 s, of which 8 are the start. |
| Bytes | A row is 180 bytes from the source and 255 as output, with its replicas. | Staging adds 130. The goal of 450 needs it gone. |
| Node CPU | Handling the rows costs 5.8 s for each million, of which 2.1 are compression. | The rest is compiling, and work for each table that goes on as long as the copy does. |

[full-pipe.md](full-pipe.md) has the measurements. Other data was run once each, with `--hard-cases 0.2`, and not with 0.3.0. All three were exact.

| | millions of rows | seconds | bytes for each row |
|---|---|---|---|
| `--rows 10000000 --shape prose` | 10.7 | 49 | 677 |
| `--rows 1000000 --shape wide` | 1.7 | 50 | 2,796 |
| `--rows 10000000 --skew 0.5` | 10.7 | 47 | 601 |

### Beside writers

**0.4.0 was 1.7 to 3.7 times as fast as 0.3.0, and 1.8 times in its two last runs. It does not keep the writers' p99 within
`source.max_slowdown_percent`.** At 15,000 writes/s these sources had little room: with no copy running, their writers' p99 reached 571 ms.

Each cell has the runs on one set of machines, and after the semicolon those on a second. The two releases took turns, on newly filled tables.
Only the last run of 0.4.0 on each set is of its final code; the others are of builds from the hour before, which paced the copy differently.

| | 0.3.0 | 0.4.0 | target | |
|---|---|---|---|---|
| Seconds until every table is live | 516, 595, 510; 545 | 148, 163, 287; 315, 256, 299 | 2.5 times as fast | missed, but for two runs |
| Writers' p99 before the nodes start, ms | 5, 135, 4; 37 | 6, 10, 7; 74, 9, 8 | | |
| Their p99 during the copy, ms | 2,978, 9,093, 110; 273 | 77, 97, 1,986; 4,155, 109, 990 | 10% above the others | missed |
| Their p99 while the nodes only follow, ms | 216, 15, 55; 68 | 55, 69, 571; 105, 471, 58 | | |
| A typical second's p99 during the copy, ms | 10, 80, 12; 11 | 21, 20, 25; 40, 20, 14 | | |
| The same while the nodes only follow, ms | 13, 5, 10; 9 | 7, 7, 6; 9, 7, 6 | | |
| Worst lag of `progress`, s | 11.7, 7.7, 9.2; 8.3 | 14.7, 5.9, 5.3; 4.9, 5.8, 5.1 | 5 | missed |

- Every run was checked exact.
- The end of each checkpoint stalls the writers for 60 to 200 ms, about twice a minute, with no node running too.
- Three to five minutes after the nodes' start, the writers often fell seconds behind, whether or not the copy had ended by then. Where that was
  traced, autovacuum was analysing hundreds of tables. The three worst figures of 0.4.0 come from then.
- With `source.max_slowdown_percent = 0` and `source.max_read_mb_s = 55`, an earlier build read at that cap, took 194 s, and had a p99 of 1,475 ms.
- [brake.md](brake.md) has the causes, and [Standbys](figures-0.4.0.md#figures) has the same trial with a standby.

### One table

One table of 8.7 million rows goes to one partition as `json`, on a second set of such machines. Flink CDC 3.6.0 took turns with Tidemark, on one of
the nodes' three machines, with 8 readers and LZ4. Each is timed from the start of its processes.

| | seconds | thousands of rows/s |
|---|---|---|
| Tidemark | 50, 81, 48 | 174, 107, 181 |
| Flink CDC | 64, 71, 70, 72 | 136, 122, 125, 121 |
| Flink CDC, to eight partitions | 55, 53 | 158, 164 |

**By the medians that is 1.4 times Flink CDC, and the target of twice is missed.** Tidemark's output was checked exact, and Flink's only counted. Without its start-up Flink took 51 to 62 s for one partition.
The cause of Tidemark's slow run is not known. On the first set of machines, one run each took 47 s for Tidemark, 85 s for Flink CDC and 162 s for 0.3.0.

A partition can go no faster than its slower follower, which with Kafka's stock buffers fetches 126 KB in a round trip: 27 to 55 MB/s on
these machines. Tidemark's fast runs sent 22 to 26 MB/s. [More partitions or larger buffers](../docs/sizing.md) lift that bound.

### Small tables

4,000 tables of 100 rows on average, beside writers, on the second set of machines (`--rows 400000 --hard-cases 0 --rate 15000 --repair`).

| seconds | 0.4.0 | target | |
|---|---|---|---|
| First copy | 27.7, 23.2, 31.3, 26.2 | 30 | met in three runs of four |
| `resnapshot --all` | 13.2, 14.2, 15.7, 12.3 | twice the first copy | **met** |

Each run was checked exact after its repair. Creating 4,000 topics alone takes such brokers 16 s, so the goal of 10 s is out of reach with a topic
per table. On other machines 0.3.0 took 61 to 87 s, and 88 s to repair. [small-tables.md](small-tables.md) has the method.

## Lag

Lag is the time from a commit to a `read_committed` consumer. Unless a row says otherwise, the store takes 60,000 writes/s
for 4,000 tables, each table has its topic, and Tidemark has its defaults. Every run reached its write rate, and its output was checked exact.

The first two rows on separate machines are of the final code. All other figures in this section are of builds from the hour before, which sent
their batches [somewhat too often](lag-under-load.md#following-4000-topics). With the store on separate machines, those builds had a p99 of 0.7 to 1.4 s.

### On one machine

These are three runs each of [`tidemark bench`](../docs/benchmarks.md#running-them) on a virtual machine of 32 AMD EPYC cores, with one node. Times are in ms.

| | p50 | p99 | worst | target for p99 | |
|---|---|---|---|---|---|
| `lag-per-table brokers=3 stock=on` | 327, 309, 311 | 760, 627, 604 | 946, 828, 756 | 1,000 | **met** |
| `lag-per-table`, with the embedded broker | 1,535, 1,773, 1,627 | 2,849, 3,475, 3,095 | 3,351, 4,227, 3,797 | 5,000 | **met** |
| `lag-shared brokers=3` | 14, 17, 14 | 29, 32, 27 | 52, 48, 46 | That of 0.3.0 | **met** |
| The same with 0.3.0, in turn with it | 48, 46, 40 | 100, 77, 70 | 151, 110, 96 | | |

A commit of 3 million rows **misses the target of 5 s**. [PostgreSQL](../docs/postgresql.md#large-transactions) has those runs, which are of 0.5.0.

### On separate machines

The source with its load and each of three stock brokers had a virtual machine of 8 cores. Each of three nodes had one of 4, as had the four consumers.
Each figure is one period of 25 s, or 20 s with `shared`. Three in a row were taken on one pipeline, which `verify` then checked.

| | p50 | p99 | worst | target | |
|---|---|---|---|---|---|
| The store | 474, 488, 451 | 800, 841, 926 | 1,089, 1,048, 1,219 | p99 of 1,000 | **met** |
| The same, while the relay's node is killed | 550, 551, 509 | 2,116, 1,837, 2,292 | 2,693, 2,380, 2,730 | At worst 3,000 | **met** |
| PostgreSQL 18, at 30,000 writes/s | 333, 322, 340 | 603, 563, 690 | 802, 717, 946 | | |
| `shared` | 45, 34, 29 | 113, 74, 58 | 168, 150, 141 | The p99 of 0.3.0 | **met** |
| `shared` with 0.3.0 | 100, 116, 104 | 349, 249, 245 | 526, 350, 384 | | |

- The machines' hosts had other tenants, and at times withheld up to 2 of a machine's cores. The traffic went through tunnels.
  [The journal](lag-under-load.md#a-nodes-death) has slower failovers of earlier builds.
- Nearly all of the lag with a topic per table is the brokers'. A follower visits every partition in each fetch, so one replicated write takes over 100 ms.
- For the same reason, a broker uses 2.0 to 2.2 cores when only one of the 4,000 tables moves, and 0.7 to 1.2 when none does. The goal was 0.5.

To repeat a row, run `tidemark load --rows 400000 --hard-cases 0` against the source, and beside it
[by hand](../docs/contributing.md#running-a-class-by-hand) `java dev.tidemark.bench.LagBenchmark CONFIG 25 4`. Set the consumers' clock by the source's first.

### Beside a copy at full speed

This is [the main trial](figures-0.4.0.md#the-main-trial) at 15,000 writes/s with `source.max_slowdown_percent = 0`, so that only Kafka holds the copy back.
Its lag is that of `progress`, which trails the records by a second or so.

| | three runs | target | |
|---|---|---|---|
| Worst lag, s | 3.3, 3.4, 4.1 | 5 | **met** |
| Seconds until every table is live | 146, 135, 161 | | |
| Millions of rows | 44.8, 45.8, 47.0 | | |

Three earlier runs, with 61 to 65 million rows and nearly the same build, reached 4.0, 4.3 and 4.7 s. Only the last of those was checked.
With default settings and on other machines, the trial [reached 5.1 and 5.3 s](figures-0.4.0.md#beside-writers), so the target is not met everywhere.

## Faults

All times of faults are for PostgreSQL 18, and were taken before 0.5.0 made [transactions the default](../docs/benchmarks.md). [How they were taken](figures-0.4.0.md#how-the-times-were-taken) is at the end.

## One node fails

Another node takes over the roles of one that fails. The table gives the worst time from a commit to a consumer, in seconds, for each of two runs.
Four nodes were following 4,000 tables at 30,000 writes/s. With no fault, the worst time was 0.1 to 0.2 s.

| the node | held the relay | was the coordinator | only merged |
|---|---|---|---|
| Is killed with `kill -9` | 1.6, 1.5 | 1.2, 1.2 | 1.1, 1.2 |
| Freezes | 1.6, 1.3 | 1.3, 1.1 | 1.1, 1.0 |
| Is stopped with `SIGTERM` | 0.5, 0.6 | 0.6, 0.8 | 0.3, 0.2 |
| Is cut off from Kafka | 2.0, 1.6 | 1.1, 1.1 | 1.1, 1.1 |
| Is cut off from the source | **4.7**, 2.4 | 0.3, 0.1 | 0.1, 0.1 |

With a topic per table a takeover has 500 partitions to fence, and the relay's death [costs 2.4 to 2.7 s](figures-0.4.0.md#on-separate-machines) at 60,000 writes/s.
The node's return, in a cold JVM, has cost up to 4.4 s.

Every table waits for the relay. When any other node failed, the tables on the remaining nodes stayed under 0.8 s. When the failed node returned and
took its share again, lag stayed within 1.0 s. A merger needs no source, so it keeps its shards when it is cut off from it.

**A relay that is cut off from the source can miss the target of 3 s**, as it did in one of those runs. It is slowest to be replaced if it still hears
PostgreSQL but cannot answer, which took 4.1 and 4.6 s in the fault tests. It goes on relaying meanwhile, but the slot does not advance, so its successor
must send all of that again.

A new relay makes PostgreSQL decode its log again from a restart point. Tidemark has one logged each second, which needs PostgreSQL 16 or later. On 14 and 15,
any failure of the relay can cost [over 3 s](failure-detection.md).

In the middle of a copy, the reads of a failed node are issued again. In the fault tests, output moved again at most 2.3 s after the death or
freeze of a node in any role, whether or not tables were being copied.

## Outages

| fault | what the user sees | time to recover |
|---|---|---|
| All nodes are killed. | Output lags. Copies go on from their last chunk. A [scan](../docs/copying.md#in-one-scan) that was still reading the source starts over, which is a [known issue](../docs/known-issues.md). | 5 to 6 s from the nodes' start, with that of the JVM |
| The source crashes. | Output lags. Every acknowledged write arrives. | 0.6 to 0.7 s from its return |
| The only broker is killed and restarted. | Output lags. If Kafka has lost a transaction's marker, the merger logs that and writes it. | 1.4 to 1.5 s from its return |
| Kafka is down for a minute. | Output lags, and the nodes log errors. The source keeps its log meanwhile. | 4 to 8 s from its return |
| One of three brokers is killed. | Output lags until Kafka has elected new leaders, which is most of this time. | 11 to 13 s |
| One of three brokers freezes. | The same; [see below](silent-broker.md). | 12 to 14 s |
| Nodes' clocks are two hours fast or slow, and jump. | Nothing, as records carry the broker's time. | No pause |
| A merger's spill disk is full. | The node logs the error, and the shard moves to another node. `status` names the node, which gets no work until a trial spill succeeds. | 1.1 s |
| The relay's spill disk is full. | The same, and the relay moves. | 1.3 s, until a transaction of 40 MB is emitted |
| Every reader's spill disk is full. | Tables whose reads must spill stay `copying`, and each try is logged. The others go live and are followed. | 2.5 s from freeing the disks, for 80 MB |
| Every merger is down for ten times the source's retention. | Output lags. The relay keeps the journal, so there is no gap and nothing is read again. | As long as the journal takes to merge |

## How the times were taken

The table for one node comes from the command below, run twice for each role on the [test class path](../docs/contributing.md#running-a-class-by-hand). It had a
virtual machine with 32 AMD EPYC cores to itself. The nodes had heaps of 1 GB and wrote to the shared topic, and every run's output was exact.

```sh
java dev.tidemark.testing.FailoverBenchmark /tmp /usr/lib/postgresql/18/bin 4000 30000 \
  kill-relay freeze-relay stop-relay isolate-relay cut-relay
```

The other times come from one run of the whole fault suite, on a machine that was busy with other work. Its tests run three nodes with heaps of 256 MB
and four shards, at 2,000 writes/s or fewer.

```sh
./mvnw verify -pl service -am -Dtest=None -Dit.test='dev.tidemark.faults.*IT' -Plong
```

Without `-Plong`, that runs the cross-section that CI does. The tests print a `recovery:` line for each fault, and assert on no time. The clock tests need libfaketime
and the disk tests need `prlimit`, and each is skipped without its tool.

A partition is made by a proxy that stalls one direction and delivers late. A full disk is a limit on
the size of a node's files. These tests do not cut power, so a killed process keeps what it had handed
to the operating system.

## Sizing

These rates come from the benchmarks above, on virtual machines with stock brokers and a round trip of about 5 ms. They are in MB/s of row text.

| part | rate | measured with |
|---|---|---|
| A core of PostgreSQL that only serves reads | 70 | One table, at 3 µs for a row of 215 bytes |
| One `COPY` stream that waits for nothing | 60 | The trial's largest table |
| A core of a node, for `json` | 30 | The trial. A node also needs about half a core, and more while it warms up. |
| One partition, with its leader to itself | 40 | One table, as `json` |
| One partition, beside thousands of topics | 18 | The trial's largest table |
| A broker, in a cluster of three | 22 | The trial, as `json` |
| A broker of 4 cores, in a cluster of 24 | 65 | [Many machines](../docs/sizing.md#many-machines), as `arrow` |
| A node of 4 cores, in that cluster | 65 | The same |

Brokers carry more in a larger cluster because a stock follower has one narrow connection to each leader. Three brokers have six such connections, and 24 have 552.

### Many machines

24 nodes and 24 stock brokers each had a virtual machine of 4 AMD EPYC cores and 16 GB, and the brokers wrote to their disks. The store and ten replicas
had further machines. They served 900 million [generated](../docs/store.md#generated-tables) rows, so **no source disk was read**, and there were no writes.
A row counts as 200 bytes, and went out as `arrow`. Each table had one partition and a shard of its own.

| tables | `max_connections` | steady MB/s | for each node | seconds until all were live | worst lag, s | audit |
|---|---|---|---|---|---|---|
| 48 | 101 | 1,340 | 56 | 183 | 7.8 | exact |
| 48 | 101 | 1,170 | 49 | 192 | 8.5 | not run |
| 72 | 149 | 1,570 | 65 | 165 | 8.7 | exact |

- The steady rate is from the 30th second until the tables begin to finish. With the start and the uneven end, a node averaged 39 to 46 MB/s.
- **The target is 55 MB/s for each machine. It is met in two runs of three if only the nodes' machines count, and missed if the brokers' do.**
  Machines that each ran a node and a broker gave 23 MB/s, with an earlier build.
- The lag is that of the slowest shard's `progress`. **It passed the promised 5 s** for moments in each run.
- Nodes and brokers used two to three of their cores, the network's tunnels included. Each table went at the pace of its slowest pair of brokers, so more tables went faster.

[The journal](scale-runs.md) has these runs, and those of earlier releases. They include a copy of 2.1 TB under writes and faults,
the rate of one table against its partitions, and the lag of a giant table's neighbours.

### A thousand nodes

`up` started 1,000 nodes on five machines of 8 cores, with heaps of 512 MB. Three stock brokers and the store had four more. The nodes followed
4,000 tables into a topic each, with default settings, at 60,000 writes/s. This was one run.

| measure | with 1,000 nodes |
|---|---|
| An idle node | 1.0 to 1.6% of a core, 19 threads and 70 MiB (PSS) |
| Lag to a `read_committed` consumer: p50, p99, worst | 0.7, 1.1 and 1.4 s |
| The same over the 25 s in which 100 nodes were killed at once | 0.6, 4.3 and 5.7 s |
| The same afterwards | 0.5, 0.9 and 1.2 s |

The relay, the coordinator and at least three of the eight mergers were among those killed. Their roles had moved after 2 s, to nodes that
had done no work before. `verify` found the output exact.

## Repeating the trial

Use a trusted network, as these brokers have no passwords. Give every machine the same
`TIDEMARK_STORE_SECRET`, and this `trial.toml` with your own hosts:

```toml
name = "trial"
shards = 72
source.url = "store://:${TIDEMARK_STORE_SECRET}@primary:7400?replicas=replica-a:7401,replica-b:7401"
source.max_connections = 149
kafka.bootstrap = "broker-a:9092,broker-b:9092,broker-c:9092"
tables."public.giant_*".format = "arrow"
```

```sh
STORE="store://:$TIDEMARK_STORE_SECRET@primary:7400"

tidemark store --dir store --listen 0.0.0.0:7400                            # on the primary
tidemark store --dir store --listen 0.0.0.0:7401 --replica-of "$STORE"      # on each replica
tidemark broker --stock --dir kafka --index 0 \
    --bootstrap broker-a:9092,broker-b:9092,broker-c:9092                   # on each broker
tidemark load --url "$STORE" --tables 10 --rows 10000 --hard-cases 0 \
    --giants 72 --giant-rows 900000000 --rate 0                             # once
tidemark node --config trial.toml                                           # on each node
tidemark status --config trial.toml --watch
tidemark audit --config trial.toml --parts 24 --part 0                      # one for each part
```

With many brokers, keep to three controllers: `--set controller.quorum.voters` to the first three on all of them, and on the others
`--set process.roles=broker`, with `listeners` and `advertised.listeners` set to `CLIENT://HOST:9092`.

Start the [audit](../docs/commands.md#audit) once every table is live. Each part prints the verdict, which took two to three minutes here.

## Standbys

### Figures

All are from PostgreSQL 18.6 on separate virtual machines with AMD EPYC cores, whose hosts were shared
and busy. The primary had 8 cores.

**Reads alone**, with no Kafka behind them: 24 readers took 4 MB chunks of a cached table between marks, for
12 s a run. Each of three nodes had 4 cores, each standby had 2, and five standbys streamed from the primary throughout.

| Read from | MB/s, each run | The primary's CPU seconds for a million rows |
|---|---|---|
| The primary | 375, 441 | 1.81, 1.62 |
| 1 standby | 75, 109, 90 | 0.63, 0.46, 0.53 |
| 2 standbys | 166, 152, 206 | 0.44, 0.41, 0.37 |
| 4 standbys | 300, 336, 384 | 0.31, 0.31, 0.31 |

What is left on the primary is four commits for each chunk, and in these short runs the readers' logins.
Each node's machine ran this, on the [test class path](../docs/contributing.md#running-a-class-by-hand):

```sh
java dev.tidemark.source.postgres.StandbyRate PIPELINE 8 12 PRIMARY_URL STANDBY_URL...
```

**The [main trial](../docs/trial.md)** with `--rows 40000000`, one standby, and 8 cores on every machine. Idle and loaded runs took turns, and all
were checked exact. The last of each is of 0.4.0's final code, and the others of builds from the hour before.

| | each run | target | |
|---|---|---|---|
| Thousands of rows a second, idle | 407, 261, 421 | | |
| The same beside 15,000 writes/s | 291, 271, 156 | 80% of idle | missed: 67% by medians |
| Writers' p99 with no node, ms | 31, 449, 12 | | |
| Their p99 during the copy, ms | 63, 1,106, 2,386 | 10% above following | met in two runs, missed in one |
| Their p99 while the nodes only follow, ms | 553, 1,088, 155 | | |
| The primary's CPU seconds for a million rows, idle | 1.08, 1.25, 1.03 | a tenth of 0.3.0's 4.13 and 6.32 | missed |

The primary was at times overloaded by its own work, so these p99 figures show little about the copy. Of the primary's 45 s of CPU in the last idle run, about 21
go to starting 4,000 tables, as a run with 400,000 rows showed. The rest is 0.56 s for a million rows.
