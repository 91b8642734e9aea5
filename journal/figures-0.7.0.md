# Figures of 0.7.0

## The main trial

```sh
./tidemark trial --postgres-bin /usr/lib/postgresql/15/bin --launcher ./tidemark --rows 20000000 --rate 30000 --source-cores 10 --control-seconds 90
```

0.6.0 (63cd7cd5) and 56d31e1e took turns on an otherwise idle machine of 32 AMD EPYC cores. That commit still had `copy.always_replicate = false`. All six runs were exact. Triples are before, during and after the copy.

| | 0.6.0 | 56d31e1e | 0.6.0 | 56d31e1e | 0.6.0 | 56d31e1e |
|---|---|---|---|---|---|---|
| Seed | 1493769236 | 108958520 | 527069716 | 370127060 | 1108409426 | 1906017582 |
| Seconds | 122 | 80 | 155 | 88 | 131 | 164 |
| Worst lag, s | 3.0 | 4.3 | 2.7 | 2.6 | 3.0 | 4.5 |
| Writers' p99, ms | 6 / 7,180 / 9,552 | 6 / 393 / 57 | 5 / 110 / 14,975 | 7 / 235 / 153 | 8 / 478 / 10,535 | 169 / 16,425 / 7,557 |
| Their worst, s | 0.02 / 7.9 / 9.9 | 0.02 / 0.6 / 4.9 | 0.02 / 0.4 / 15.3 | 0.04 / 0.4 / 6.0 | 0.08 / 0.7 / 10.9 | 0.3 / 17.0 / 8.1 |
| The source's checkpoints | 2 / 4 / 3 | 2 / 3 / 3 | 2 / 6 / 2 | 2 / 4 / 2 | 2 / 5 / 3 | 2 / 5 / 3 |
| The cores' waits for the host, s | 64 | 5 | 12 | 15 | 26 | 417 |

- **No cost of the fixes shows,** and no gain either, as the ranges overlap.
- **Shared cores and checkpoints do not explain the writers' stalls.** Every run had one of 5 s or so at least, though the source had its own cores. No period before the copy had any, and each held two checkpoints.
- **Every run stalled after the copy,** and only two during it.

## What the fixes cost

The same command with `--control-seconds 15`, and with `copy.always_replicate = true` in the later commit. All six runs were exact.

| | 0.6.0 | d433ca61 | 0.6.0 | d433ca61 | 0.6.0 | d433ca61 |
|---|---|---|---|---|---|---|
| Seed | 1210893468 | 354341145 | 416821942 | 2033306149 | 1789433562 | 767135671 |
| Seconds | 120 | 111 | 77 | 80 | 64 | 84 |
| CPU of nodes, brokers and source, s per million rows | 20 / 34 / 20 | 18 / 31 / 19 | 15 / 24 / 14 | 15 / 24 / 15 | 13 / 21 / 12 | 15 / 25 / 15 |
| Bytes a row | 729 | 787 | 667 | 744 | 646 | 747 |
| The cores' waits for the host, s | 87 | 41 | 33 | 19 | 3 | 12 |

The median is 9% slower, which lies within the spread of 0.6.0. Only the bytes differ beyond that, by 12%.

Lag did rise. These runs of `bench lag-per-table brokers=3 stock=on` took turns too, and all were exact. We did not find which fix costs that second.

| | 0.6.0 | f374efd1 | 0.6.0 | f374efd1 | 0.6.0 | f374efd1 |
|---|---|---|---|---|---|---|
| Seed | 1269676380 | 907249089 | 2001458279 | 237334028 | 794699290 | 963551090 |
| Median, p99 and worst, s | 2.0 / 2.9 / 3.1 | 2.2 / 3.9 / 4.4 | 2.4 / 3.7 / 4.0 | 2.6 / 4.2 / 4.7 | 1.7 / 2.6 / 3.2 | 2.1 / 3.5 / 4.0 |

## Why the writers stalled

**They shared a disk with the brokers.** We ran the same command on 07f37349, in this order, and sampled the source's transaction counter and the system's dirty pages five times a second.
The machine has one disk, so "own" means that the source had it, and the brokers' and nodes' files were in memory. For "no nodes" the launcher only slept.

| the source's disk | shared | own | no nodes | own | shared | own |
|---|---|---|---|---|---|---|
| Seconds until all were live | 133 | 71 | | 71 | 98 | 122 |
| Seconds of writes | 336 | 273 | 334 | 273 | 297 | 324 |
| Longest stall, s | 13.4 | none | none | none | 4.2 | none |
| Writers' p99, ms | 6 / 841 / 14,844 | 6 / 191 / 14 | | 6 / 187 / 14 | 6 / 305 / 6,337 | 7 / 211 / 11 |
| Their worst, s | 15.1 | 0.4 | | 0.3 | 6.8 | 0.4 |
| Worst lag, s | 3.8 | 3.8 | | 3.0 | 3.5 | 2.0 |
| The cores' waits for the host, s | 54 | 19 | 3 | 11 | 22 | 154 |

- A stall is a run of samples with under a third of the usual commits. Both long ones came as dirty pages fell from about 10 GB to 1 GB, while PostgreSQL's checkpointer waited in `DataFileFlush`. Kafka does not sync, so its log piles up until the system writes it all.
- With the disk to themselves, the writers never stalled, though the nodes read and decoded just as much. The trial now has `--source-dir` for that.
- **The copy still slows them:** their p99 rose from 6 to about 200 ms. That is the known issue of the brake.
- We also meant to sample the writers' own wait events, but our filter matched none of their sessions.
- All five copies were exact. They had `copy.always_replicate = true`, whose cost does not show within this spread.
