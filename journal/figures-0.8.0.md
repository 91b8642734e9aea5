# Figures of 0.8.0

All runs were on an otherwise idle virtual machine of 32 AMD EPYC cores, with no warm-up. "Withheld" is the time that its cores waited for the host during the whole round, loading and checking included.

## One table, against 0.7.0

```sh
./tidemark bench --brief --postgres-bin /usr/lib/postgresql/15/bin roofline copy copy-uuid copy-no-index brokers=3 stock=on rows=10000000
```

0.7.0 (9e0c30da) and 9ae76826 took turns, and 0.7.0 left `roofline` out. We allowed a round 170 s, which was too little: loading and checking take several times as long as the copy.
So `copy-no-index` never ended, and `copy-uuid` only in some rounds. Each run that is listed was exact. Rates are thousands of rows/s.

| | 0.7.0 | 9ae76826 | 0.7.0 | 9ae76826 | 0.7.0 | 9ae76826 |
|---|---|---|---|---|---|---|
| `roofline` | | 2,264 | | 1,132 | | 1,954 |
| `copy` | 771 | 1,136 | 1,199 | 681 | 790 | 1,013 |
| Its CPU in node, source and brokers, s | 87 / 25 / 101 | 74 / 22 / 65 | 71 / 23 / 68 | 99 / 30 / 100 | 87 / 28 / 93 | 84 / 26 / 73 |
| `copy-uuid` | 664 | 1,118 | 734 | | | |
| Its CPU | 76 / 63 / 91 | 84 / 24 / 70 | 84 / 72 / 90 | | | |
| Withheld, s | 1 | 1 | 252 | 585 | 337 | 105 |

The ranges of `copy` overlap, so **no gain shows** for it. `copy-uuid` now goes by page, and its one run cost the source about a third of the CPU.

## The main trial

```sh
./tidemark trial --postgres-bin /usr/lib/postgresql/15/bin --launcher ./tidemark --source-dir /dev/shm/s --rows 20000000 --rate 30000 --source-cores 10 --control-seconds 10
```

These are of a0c14585, and all were exact. 0.7.0 did not run beside them, and [its figures](figures-0.7.0.md) had the source on a disk, so they do not compare.

| | first | second | third |
|---|---|---|---|
| Seed | 1062580185 | 2049981586 | 1257083651 |
| Seconds | 86 | 83 | 71 |
| Worst lag, s | 6.6 | 5.9 | 6.9 |
| Writers' p99 before, during and after, ms | 2.5 / 25 / 7.2 | 2.3 / 50 / 4.1 | 2.0 / 79 / 12 |
| Their worst, ms | 120 | 224 | 287 |
| CPU of nodes, brokers and source, s per million rows | 25 / 25 / 16 | 21 / 26 / 16 | 20 / 21 / 15 |
| Bytes a row | 722 | 716 | 700 |
| Withheld, s | 246 | 211 | 301 |

**Every run passed 5 s of lag,** which no run of 0.7.0 did, though one of those had 417 s withheld. [The one run of 74c6d42c](starting-beside-writers.md) had 4.5 s and a p99 of 7.8 ms, and these runs do not confirm its gain for the writers.
Between the two commits lies the copy's [quicker start](pacing.md#the-start-and-the-end). We had no time to run them in turns, so the cause is not known.

## Lag

`bench lag-per-table brokers=3 stock=on` ran at 3ee066e6 between those trials. Both runs were exact, and there was no time for a third.

| | first | second |
|---|---|---|
| Median, p99 and worst, s | 1.3 / 2.3 / 2.6 | 1.1 / 1.8 / 2.1 |
| The brokers' CPU in 15 s | 160 | 153 |
| Withheld, s | 58 | 2 |

## Flink CDC

**There is no comparison.** We loaded the table of 5 million rows without its primary key by mistake, so Flink CDC 3.6.0 refused it, and there was no time to run it again.
In turns with those refusals, one node of 3ee066e6 copied that table, which had no index either, from PostgreSQL 18 to one broker in 5.2, 6.3 and 6.2 s. With start-up each took 13 s, and `verify` found each exact.
