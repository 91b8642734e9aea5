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
on the same machine were slower (331,000 changes/s against 429,000). The journal is not compressed,
because the size of a fetch would then no longer bound a merger's memory.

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

Larger fetches look the best lead. They would have to follow the heap, as each shard holds one.

## Huge transactions
The relay wrote a huge transaction to its shard's journal before it read on, so every table waited
for one Kafka partition. It now puts the transaction on disk and feeds it in from there (`b263ecc`),
so that only the same shard's tables wait for that part. The time that PostgreSQL takes to decode it
still delays every table ([postgresql-large-transactions.md](postgresql-large-transactions.md)), and
the longer pause cuts that. With 3 million rows in one `COPY` (`lag-huge`, `c2e8e7e`), the longest lag
was 3.8 s in other shards, and 8.0 s in the same shard, whose output is in log order. With three brokers
(`177af8e`) it was 4.3 and 10.8 s.
