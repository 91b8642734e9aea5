# The speed of following

## The problem
The first version missed every target for following. One run each, on 32 otherwise idle cores, with
cold JVMs, 4,000 tables and 60,000 writes/s unless noted:

| measure | first result | target |
|---|---|---|
| Lag p99, `shared`, one broker | 418 ms | 100 ms |
| Draining a backlog, PostgreSQL | 93,000 changes/s | 180,000 |
| Draining a backlog, the store | 429,000 changes/s | 600,000 |

[docs/benchmarks.md](../docs/benchmarks.md) has the present figures.

## Lag: the cost is per Kafka transaction
The nodes used about two cores, and three brokers ten. A commit is four requests, three replicated
writes to the transaction log, and a marker in each partition. A lone broker syncs each of those, and
the markers of all shards go through one channel, one request at a time.

| attempt | brokers | shards | p50 | p99 | brokers' cores |
|---|---|---|---|---|---|
| As it was | 1 | 16 | 312 ms | 418 ms | 2.0 |
| Replicate instead of syncing, as in production | 3 | 16 | 67 ms | 108 ms | 9.9 |
| Fewer shards | 1 | 4 | 78 ms | 112 ms | 1.9 |
| | 3 | 4 | 36 ms | 68 ms | 5.8 |
| Journal writes every 6 ms, not 2; wait before asking for markers (`b263ecc`) | 1 | 16 | 344 ms | 447 ms | 1.9 |
| | 3 | 16 | 70 ms | 106 ms | 9.8 |
| The same with eight shards | 1 | 8 | 161 ms | 231 ms | 2.0 |
| | 3 | 8 | 46 ms | 228 ms (p90 66 ms) | 7.5 |

Our wrong guess was that polling and small journal writes made much of the brokers' load. Cutting
both changed nothing that we could measure. The number of shards is the lever: on one broker, lag is
about 20 ms for each. The default went from 16 to 8. Four would meet the target, but a shard is also
the unit of parallel copying, and the set of tables that waits for one huge transaction.

Each run below is one run on 16 cores of a machine whose other 16 were busy, unless it is marked
"alone": those had 32 cores to themselves, on a host that was about half as fast at this work.
Differences under a third mean little.

## Lag with shared topics: stalls of 200 ms
A log of every late record, slow commit and pause of a JVM showed a p50 of 24 ms and a p90 of 34, and
one stall of 210 ms in all shards at once, which set the p99 (122 ms; alone, 225). No collector ran
then. 200 ms is TCP's shortest timeout. A broker replicates through a receive buffer fixed at 64 KB,
which is one packet of loopback, and `nstat` counted a dropped packet in 18 of 25 seconds.
With `replica.socket.receive.buffer.bytes=-1` (`01a46e7`) it counted none in two runs, and p99 was
73 ms over 30 s. This mends the benchmark's brokers, not Tidemark.

Alone, `d1d3763` gave 293, 114 and 114 ms, on a host so short of CPU that the cores waited for 2 to 16
minutes in all in each run. The last two had no stall (at most 157 ms) but a p50 of 72 to 76 ms. On a calm
host, `dc41e95` gave 71, 74 and 79 ms.

On PostgreSQL, p99 was 172 ms (`525e3ed`, with the decoding process 75% busy), and 765 ms on that starved
host. During a copy it was 1,252 ms alone before the buffer was changed, and 612 ms after; only the
copied table's shard was regularly over 250 ms.

Since then commits are spaced by their output (`2480aa7`), the journal is compressed (`171b357`), and the log is confirmed
more often (`0b16a7e`). With those, p99 was 42 ms at a calm moment. An hour later the same load cost the store 60% more CPU,
and p99 was 116 and 150 ms (`a663cdd`), against 115 and 130 ms for 0.2.0 in between. So the target needs spare cores, and
the three changes show no cost that stands out from that noise.

## Lag with a topic per table: the brokers walk over every partition
p99 was 5.4 s, with little CPU used in the node. Timers in the sender showed one fault of ours. Drafts
of 64 KB were encoded at once and could then not be joined, so a busy table made a batch every 20 ms,
on average up to nine in a commit, and each waited for replication in turn.

The rest is in the brokers. Their request handlers used 4.6 cores, of which appending took under 5%:

| share | work |
|---|---|
| about 50% | Fetches. Each one visits all its partitions, changed or not, and a follower's has 1,333. |
| about 30% | A waiting fetch is checked whole whenever one of its partitions changes. A `read_committed` consumer waits through three such changes for each partition in a commit. |

One thread replicates everything between two brokers, so a replicated write of any size takes 60 to
200 ms, against 2 ms with shared topics. A change waits for up to eleven in a row: two for the journal,
five for the commit before its own, and four for that (partitions, records, decision, markers).

| attempt | p50 | p99 | |
|---|---|---|---|
| As it was (`1f0da5d`) | 1,108, 1,326 ms | 2,429, 2,343 ms | |
| Join drafts until the sender takes them | 935 ms | 1,462 ms | kept |
| Also take the work after the last commit has completed, not before (`fe0b1b1`) | 1,348 ms | 2,888 ms | kept: it saves two waits of thirteen, though this run, on a busier machine, did not show it |
| The same with huge pages in every JVM | 1,231 ms | 2,157 ms | |
| No transactions at all, as a bound | 275 ms | 858 ms | gives up P3, and still misses |
| The consumers read one table in twenty | 471 ms | 815 ms | |
| Alone, `1f0da5d` | 3,023, 2,554, 2,812 ms | 5,382, 4,653, 5,784 ms | |
| Alone, `01a46e7`, in turn with that | 1,745, 1,879, 2,275 ms | 2,865, 3,797, 3,703 ms | |
| Alone, `c2e8e7e` | 2,263 ms | 4,180 ms | the host was short of CPU |
| The same, `consumers=16` | 1,192 ms | 1,863 ms | |
| The same, `fetchers=4` | 552 ms | 927 ms | brokers: 16 cores, not 7 |
| The same, `fetchers=4 consumers=16` | 511 ms | 836 ms | |
| The same, `fetchers=8 consumers=32` | 488 ms | 797 ms | |

The uncommitted attempts each changed a line or two. Nothing reached 500 ms, not even the bound, so
we kept transactions. What helps most is a setting of the brokers, `num.replica.fetchers`; `shared`
topics avoid the cost altogether.

### Second round: where a commit's time goes
On a faster host, three stock brokers gave a p99 of 1,342 ms (`2480aa7` with timers). A shard's cycle took 480 ms:

| step | mean, ms | replicated writes |
|---|---|---|
| Naming about 390 partitions | 67 | 1 |
| Encoding | 8 | |
| Writing 1.2 MB of records | 118 | 1 or more |
| The decision | 71 | 1 |
| Markers, and the coordinator's note that they are done | 217 | 2 |
| Before all that, a write to the journal | 97 | 1 |

The node used one core. In a broker's profile, request handlers had 68% of the samples and fetches 51%.
Handling a follower's fetch includes checking every waiting fetch and write again, once for each partition
that moves, and that was 17%. So a consumer's thousand topics slow replication itself.

The attempts below took turns within one run, 12 s each, of which 6.5 s count. Each number is one turn's p99 in ms.
They were switches of a few lines, and not committed. The two bounds are unsafe as they were built.

| attempt | first run | second run |
|---|---|---|
| As it is | 1,335, 1,519 | |
| Ask every 10 ms whether a commit is complete, and encode while naming partitions. All rows below have this too. | 1,719, 1,391 | 1,359, 1,775 |
| A tiny write to each broker every 2 ms, so that no follower's fetch waits. The second run's rows below have this too. | | 1,207, 1,279 |
| All shards commit in step, so that the small writes meet idle replication | 2,399, 2,719 | |
| Bound: two transactional ids in turn, with no wait for markers | 1,359, 1,423 | |
| Bound: the journal does not wait for replicas | 959, 995 | 1,151, 2,095 |
| That, and commits in step | | 1,783, 1,575 |
| That, and two ids instead | | 1,327, 1,847 |

We expected most from two ids. They made 40% more commits, and the steps before the markers took 15 to 45% longer: the brokers' one
thread is the limit, not our waiting. The journal's gain did not repeat. The tiny writes may be worth a fifth, which does
not pay for a topic and 1,500 requests a second. None was kept. Two short runs at a time when the host was slower gave
2,408 ms with 32 shards and 2,537 ms with 16 consumers, so the earlier gain from more consumers did not repeat either.

Alone on 32 cores, on that slower host, `fe7401d` gave 2,425 ms, and 7,021 ms while the host withheld CPU. With `fetchers=4` it
gave 2,109 ms, and 2,331 ms while the host withheld CPU. So that setting's large gain did not repeat either.

### One broker
Without replication the same load fits the target, as long as the output is not synced: p99 was 376, 486 and, alone, 245 ms with
`flush=off`. Markers were 70 ms of a 97 ms cycle.

By default a lone broker syncs, and p99 was **12.7 s** (`a663cdd`), which is over the 5 s that Tidemark aims at. A cycle took
about 5.5 s, of which markers took 4 to 5. The coordinator sends them one request at a time, and one thread syncs each of
4,000 partitions in turn. Two ways round that were turned down without a trial:
- Markers written by the shard, side by side. The coordinator still writes and syncs its own.
- `flush.messages=2`, so that a marker is synced only with the next records. A lone record could then be committed
  unsynced, and a power cut could lose the markers of [more than the last transaction](lost-markers.md).

## Draining PostgreSQL: a packet for each change
The process that decodes the log is the limit, at 11 to 12 µs a change. It calls `send` for each, and
if TCP lets that leave at once, the packet costs twice as much as the decoding. Flink CDC cost the
server half as much, which fits a reader so slow that its socket is always full. Our options (`streaming`,
`messages`) and full old rows are in every line below, and cost nothing like that.

A bare socket reader on a million changes, on loopback. Rates are thousands of changes a second, and
after them the server's system time in µs a change. Its user time was about 2 µs throughout.

| pause after a small read | receive buffer | BBR, 64 KB packets | CUBIC, 64 KB | CUBIC, 1,448 bytes |
|---|---|---|---|---|
| 1 ms, as it was | automatic | 125; 6.0 | 121; 6.0 | 120; 6.2 |
| 8 ms | automatic | 272; 1.7 | 112; 6.5 | 124; 6.0 |
| 12 ms | automatic | 279; 1.7 | 125; 5.9 and 274; 1.6 | 124; 6.0 |
| 20 ms | automatic | 261; 1.7 | 263; 1.7 | 121; 6.1 |
| 40 ms | automatic | 184; 1.6 | | |
| 2 ms | 64 KB | 82; 2.0, with stalls of 200 ms | | |
| 12 ms | 128 KB | | 223; 2.2 | 228; 2.3 |
| 20 ms | 128 KB | | 208; 2.5 | 243; 1.9 |

A long pause works when TCP stops acknowledging and the server's window fills. A small buffer makes
sure of that. Too long a pause fills the server's own buffer, and it stands still.

So the pause grows to 16 ms while the server is over 100 ms behind, and shrinks when the times on its
messages show that it stood still (`2278c3a`). The buffer is fixed at 128 KB if a round trip takes
under 0.5 ms (`525e3ed`); farther away, that would cap the rate. An earlier pause that grew with the
rate (`1fec691`) had no such check, and was four times slower. The whole pipeline, on a busy machine:

| | BBR, 64 KB packets | CUBIC, 1,500 bytes | the server's µs a change, there |
|---|---|---|---|
| `1f0da5d` | | 108, 106 | 8.5, 9.1 |
| The pause alone | 222, 205, 195 | 90, 108, 109, 107 | 8.5 to 10.1 |
| With the buffer fixed once the pause fails to work | 172, 190 | 124, 156 | 4.9, 4.1 |
| With the buffer fixed from the start (chosen) | 220, 209 | 132, 153 | 4.3, 4.2 |

Alone, in turn, `1f0da5d` gave 76, 87 and 93 and `d1d3763` gave 165, 155 and 174, at 5.5 to 6.3 µs of the
server's time a change instead of 10.7 to 12.9. That time is still the whole run's, so the decoding process
remains the limit, now at the cost that Flink CDC has.

On a faster host `2480aa7` drained 286,000 changes/s (one run, not checked). The decoding process used 6.8 s of CPU in
those 7.0 s, and the relay spent 84% of its time in its pause. Only a cheaper server could go faster.

All of this is loopback, where the sender also pays for receiving. No real network was measured.

Turned down:
- **`pg_logical_slot_peek_binary_changes` through `COPY`** gave 383,000 changes/s. But it wrote the whole
  backlog to a temporary file on the source (456 MB a million) before it sent anything, and the slot
  must then be advanced by reading the log again. Short calls each restart at the slot's oldest point.
- **Binary values** saved no user time.
- **Several slots** were not built. Each reads the whole log and holds it back, and they cannot share
  one table's changes without a row filter.

**The CPU of the node and the broker** was mostly not the changes'. The drain is timed in cold JVMs, and
compiling took 31% of the node's samples and 37% of the broker's. Much of the rest goes by the second:
eight shards commit, and a lone broker syncs each step. The same broker spent 2.9 s a million on the
store's faster drain. Flink CDC has no journal, transactions or syncs.

## Draining the store: one partition, twice
One table's changes pass through one journal partition and one output partition, and a broker handles
each partition's writes one after another. Timers showed the journal's sender waiting for the broker
all the time, and the shard's for 70% of it; the merger's thread was half busy. Three unsynced brokers
on the same machine were slower (331,000 changes/s against 429,000).

Alone, in turn, `1f0da5d` gave 375,000, 525,000 and 467,000 changes/s, and `d1d3763` gave 507,000, 477,000 and
528,000: no difference. Those runs last four seconds in a cold JVM, where compiling takes 40% of the node's
samples. Twice the backlog gave 777,000 once (`fe0b1b1`), and three times gave 363,000 on a starved host.

Three changes to the journal were then tried in turn on five machines of eight cores, outside the repository
(on `78c0e01`; thousands of changes a second, all exact). Every range overlaps the first, so none was kept.

| | runs | median | range |
|---|---|---|---|
| As it is | 10 | 259 | 224 to 344 |
| Compressed with LZ4 | 10 | 289 | 238 to 394 |
| Not synced, as an upper bound | 9 | 285 | 243 to 398 |
| Fetches of 8 MB, not 1 | 8 | 322 | 218 to 404 |

### Compressing the journal
The journal had been left plain so that the size of a fetch bounded a merger's memory. `171b357` compresses it with
LZ4, and has the merger open one batch at a time instead. In turn with its parent, `drain flush=off`, all exact:

| | thousands of changes/s | the node's CPU, s | the broker's |
|---|---|---|---|
| Plain | 583, 580, 577, 552 | 22.2, 22.1, 23.6, 22.3 | 8.1, 8.8, 8.3, 8.5 |
| LZ4 | 669, 577, 515 | 26.6, 29.3, 28.4 | 6.0, 8.0, 7.8 |

That is no gain in rate, for a quarter more CPU in a cold node. These runs were short of CPU, not of disk. It stays because
the journal's bytes are halved, on every replica's disk and on the network.

### What is left
With `2480aa7`, at a calm moment, the drain took 2.1 s (935,000 changes/s, not checked). The first 0.2 s open the
shards, and the rate climbs for 0.8 s more while code is compiled. The compilers have over half of the node's samples.
It then runs at about 1.3 million a second, with the relay's thread (reading 65%, routing 35%) and the journal's sender both
always busy, so mending one alone would gain nothing. Two single runs showed nothing either:

| attempt | with | without |
|---|---|---|
| The store sends 1 MB for each request, not 256 KB | 764 | 755 |
| The merger opens eight batches in a poll, not one | 561 | 578 |

Fetches of 4 MB, and commits every 500 ms while far behind, were run only while the machine was overloaded, and remain open.

## Huge transactions
The relay wrote a huge transaction to its shard's journal before it read on, so every table waited
for one Kafka partition. It now puts the transaction on disk and feeds it in from there (`b263ecc`),
so that only the same shard's tables wait for that part. The time that PostgreSQL takes to decode it
still delays every table ([postgresql-large-transactions.md](postgresql-large-transactions.md)), and
the longer pause cuts that. With 3 million rows in one `COPY` (`lag-huge`, `c2e8e7e`), the longest lag
was 3.8 s in other shards, and 8.0 s in the same shard, whose output is in log order. With three brokers
(`177af8e`) it was 4.3 and 10.8 s.
