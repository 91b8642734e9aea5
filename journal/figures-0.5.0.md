# The figures of 0.5.0

These were measured for its release, beside 0.4.0. [Benchmarks](../docs/benchmarks.md) has the present ones.

## Lag in 0.5.0

The store takes 60,000 writes/s for 4,000 tables with a topic each. The two releases took turns at their defaults, with one node, on an idle virtual machine of 32 AMD EPYC cores.
0.5.0 is 2fea9f14, from before its last fixes. It writes all output in transactions, which 0.4.0 did not. Each cell has three runs of [`tidemark bench`](../docs/benchmarks.md#running-them), in ms from commit to consumer. All were exact.

| | 0.4.0, p99 | 0.5.0, p50 | 0.5.0, p99 | promise of 5 s |
|---|---|---|---|---|
| `lag-per-table brokers=3 stock=on` | 618, 660, 865 | 15,679, 1,819, 1,872 | 21,119, 2,853, 2,867 | **missed** in one run |
| `lag-per-table`, with the embedded broker | 3,144, 3,099, 3,260 | 11,616, 11,870, 12,059 | 17,089, 17,400, 17,580 | **missed** |

That is a [known issue](../docs/known-issues.md). The cause of the slow run on three brokers is not known.

## Writers beside a copy in 0.5.0

**A default copy does not keep the writers' p99 within `source.max_slowdown_percent`.** pgbench made 2,000 transactions a second on PostgreSQL 15, on a machine like that above, while 54d65ec2 copied
2 million rows in 20, 48 and 21 s. The writers' p99 rose from 5.3, 4.8 and 5.1 ms to 62.3, 6.4 and 15.1. Their p50 stayed near 2 ms. The output was not checked.

```sh
TIDEMARK_POSTGRES_BIN=/usr/lib/postgresql/15/bin RATE=2000 ROWS=2000000 ROUNDS=1 QUIET_SECONDS=15 \
  service/src/test/scripts/writer-latency.sh 0-3 8-23    # the source's cores, and the others
```

## On one machine

**0.5.0 copies one table 34% more slowly than 0.4.0, and drains a backlog 23% more slowly.** Which change costs that time has not been traced.

PostgreSQL 15, one broker and one node share a virtual machine of 32 AMD EPYC cores and 126 GiB that runs nothing else.
The command was `tidemark bench --postgres-bin DIR copy drain flush=off`. 0.4.0 (362fa2f4) took turns with 0.5.0 (20242eec),
three times each and with no warm-up. All runs were exact.

| thousands a second | 0.4.0 | 0.5.0 | by the medians |
|---|---|---|---|
| `copy`, rows | 543, 940, 792 | 542, 499, 519 | 0.66× |
| `drain`, changes | 191, 192, 172 | 147, 136, 170 | 0.77× |

The timed part of a copy took 5 to 10 s, and of a drain 10 to 15 s. The host had other tenants: in each run, the cores waited 4 to 9 s in all.
