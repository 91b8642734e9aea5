# The runs on one machine, beside Flink CDC

These figures are of 0.2.0 or before. [Benchmarks](figures-0.5.0.md#on-one-machine) has the present ones.

On one machine, with brokers that sync no rows, Tidemark copies and drains two to three times as fast as Flink CDC. Its node needs a quarter to a
half of the CPU, but it costs the broker more. **The targets for long copies, idle or under writes, for CPU, and for the store's drain are missed.**
[copy-speed.md](copy-speed.md) and [following-speed.md](following-speed.md) explain each miss.

![Rates of Tidemark, its baseline and its peers, with the targets](one-machine-runs.svg)

Every run is listed, in order, and each of Tidemark's was checked exact. Ratios are of medians. Rates
are thousands of rows or changes a second. The baseline is the first version that did the whole job.

## Long copies

PostgreSQL, 20 million rows, and one broker that syncs no rows, like the peer's (`flush=none`).

| | Tidemark | peer | ratio | target | |
|---|---|---|---|---|---|
| `copy` | 926, 968, 787 | Flink CDC: 415, 408, 343 | 2.3× | 3.5× | missed |
| `copy-eight` | 2,339, 2,346, 1,576 | Flink CDC, reconciliation off: 818, 822, 585 | 2.9× | 4× | missed |
| `copy-arrow` | 1,697, 1,793, 1,669 | eight bare `COPY` streams: 4,137, 3,554, 4,809 | 41% | 80% | missed |
| Node CPU seconds per million rows, `copy` | 5.2, 5.4, 5.9 | Flink CDC: 22.8, 23.9, 28.4 | 23% | 4 s | missed |
| `copy-loaded` | 594; 951 on a RAM disk | | 64% of idle | 75% | missed |
| `copy-eight-loaded` | 771; 1,126 on a RAM disk | | 33% of idle | 75% | missed |
| `copy-arrow-loaded` | 960; 1,170 on a RAM disk | | 57% of idle | 75% | missed |

Flink CDC always had one table and eight partitions. Against its rate with reconciliation off, which is at-least-once, `copy` is 1.1×.
The loaded copies are single runs, in which PostgreSQL and Kafka share one disk. Of the 60,000 writes/s, the source took
59,700, 38,300 and 57,500; on the RAM disk, 60,600, 52,800 and 61,100.

## Short copies

PostgreSQL, 5 million rows, and one broker that syncs every batch, which is the default. A cold start is a large part of these.

| | Tidemark | baseline | ratio | target | |
|---|---|---|---|---|---|
| `copy` | 631, 607, 759 | 712, 683, 466 | 0.92×; the ranges overlap | | |
| `copy-loaded` | 595, 505, 375 | 369, 389, 250 | 80% of `copy` | 75% | **met**, but 49% in round three |
| `copy-keyless` | 561, 695, 505 | | 89% of `copy` | 70% | **met**, but 66% in round three |
| `copy-no-index` | 602, 611, 491 | | 95% of `copy` | 70% | **met**, but 65% in round three |
| `copy-tie` (3.3 million rows) | 501, 506, 442 | | 79% of `copy` | 70% | **met**, but 58% in round three |

- The source took over 61,000 writes/s in each loaded run. These benchmarks set
  `source.max_slowdown_percent = 0`, which turns the [brake](../docs/postgresql.md#writers-latency) off. With
  default settings, a copy slows down to spare the writers.
- A table with no index, or with a tie, must be [scanned first](one-scan.md). Its first row
  came after a median of 3.4 and 3.0 s, against 0.5 s.

## Draining a backlog

2 million changes to one table, with `flush=off`.

| | Tidemark | baseline | peer | target | |
|---|---|---|---|---|---|
| PostgreSQL | 134, 143, 152 | 83, 80, 91 | Flink CDC: 59, 64, 61 | 2× the peer, or 180 | 2.3× is **met**; 180 is missed |
| The store | 494, 518, 552 | | | 600 | missed |

## CPU

Median seconds for each million rows or changes.

| | nodes | source | broker |
|---|---|---|---|
| Long `copy` (200 MB/s of source rows) | 5.4 | 2.2 | 2.3 |
| The same, Flink CDC | 23.9 | 2.8 | 1.2 |
| Long `copy-eight` (503 MB/s) | 5.7 | 2.3 | 2.1 |
| Flink CDC with reconciliation off | 16.9 | 2.3 | 0.7 |
| Long `copy-arrow` (366 MB/s) | 4.9 | 2.2 | 1.5 |
| Short `copy` (136 MB/s) | 7.0 | 2.0 | 3.2 |
| The same, baseline | 8.2 | 2.2 | 4.4 |
| Short `copy-loaded`, with the cost of the writes | 12.0 | 14.2 | 5.2 |
| `copy-keyless` | 7.6 | 2.2 | 4.0 |
| `copy-no-index` | 10.2 | 1.8 | 5.4 |
| `copy-tie` | 12.4 | 1.8 | 7.6 |
| `drain`, PostgreSQL | 18.0 | 7.0 | 9.5 |
| The same, baseline | 21.5 | 12.0 | 20.0 |
| The same, Flink CDC | 34.9 | 6.3 | 3.4 |
| `drain`, the store | 15.0 | under 1 | 4.0 |

## How they were taken

Everything shared one virtual machine of 32 AMD EPYC cores and 125 GB, whose host had other tenants.
About 55 GB of its memory was touched first, as the first touch is slow. Versions: JDK 25, PostgreSQL 18.6,
Kafka 4.4.0, and Flink CDC 3.6.0 on Flink 2.2.1 and JDK 17. Tidemark ran as one node. The
drains and the runs on a RAM disk were taken on a second such machine. Each had three rounds of: the baseline, the peers, Tidemark.

```sh
pg='--postgres-bin /usr/lib/postgresql/18/bin'
./tidemark bench $pg copy copy-eight copy-arrow copy-loaded copy-eight-loaded copy-arrow-loaded rows=20000000 flush=none
./tidemark bench $pg copy copy-loaded copy-keyless copy-no-index copy-tie
./tidemark bench $pg drain flush=off
./tidemark bench drain flush=off
./tidemark bench lag-shared lag-during-copy lag-120k small-heap lag-per-table brokers=3
./tidemark bench $pg small-tables
```

- The host was short of CPU in the later rounds of the copies. The 32 cores waited for it for 7, 17 and 397 s in the rounds of the baseline and
  the peers, of 4 minutes each, and for 67, 267 and 375 s in Tidemark's, of 8 to 9 minutes. For the drains it was 11, 5 and 14 s, and 165, 39 and 57 s.
- Flink CDC ran in one process with 8 GB of heap, like Tidemark's node. It had eight readers, chunks of 100,000 rows and eight
  partitions. Its harness is not part of this repository. It had its own PostgreSQL and broker, and one
  table of 20 million rows of the same width, also for the comparison with `copy-eight`. Its backlog has
  the same size and mix. Its clock starts at its first row, and its output was only counted.
- With start-up, the long `copy` took 26, 25 and 30 s, and Flink CDC 53, 55 and 64 s. `copy-eight` took 13, 13 and 17 s, against 27, 27 and 39 s. Both ratios are 2.1×.
- The bare `COPY` streams read that table as text for a second time, and send it to `/dev/null`.

## Other scenarios

`small-tables`, on PostgreSQL, had 4,000 tables live in 19.5 and 14.7 s. The second run took 19.4 s with start-up, which meets the target of 30 s.

[copy-speed.md](copy-speed.md#the-other-commands) has single runs of `verify`, `repair`, `tail`, `status`,
and of narrow and wide rows.

## 0.4.0 against the baseline
3b5f214 and bf34e8d3 took turns on 32 cores with `tidemark bench --postgres-bin DIR copy copy-eight drain flush=off`, on PostgreSQL 15. Every run was exact.

| thousands a second | 3b5f214 | bf34e8d3 | by the medians |
|---|---|---|---|
| `copy`, rows | 458, 743, 838 | 829, 956, 855 | 1.15×; the ranges overlap |
| `copy-eight`, rows | 962, 1,549, 1,738 | 1,359, 1,454, 1,442 | 0.93×; the ranges overlap |
| `drain`, changes | 82, 88, 87 | 161, 190, 187 | 2.2× |

The cores waited for their host for 61, 22 and 9 s in the baseline's runs, and for 18, 8 and 9 s in the others. An earlier attempt cut the new code's rates off its output.
