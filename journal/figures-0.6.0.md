# The figures of 0.6.0

These are the release's own runs. [Benchmarks](../docs/benchmarks.md) also takes figures of earlier commits from [row-cost.md](row-cost.md) (10 million rows; `debezium` and no index are one profiled run each),
[back-to-back.md](back-to-back.md) (lag, and more runs of 10 million rows, from 907,000 to 1,471,000 rows/s) and [wide-tables.md](wide-tables.md#numbers) (nodes of one core).

Each series had a new virtual machine of 32 AMD EPYC cores and 128 GiB, with Debian's PostgreSQL 15, and no warm-up. Each release ran its own `trial`.

## The main trial

```sh
./tidemark trial --postgres-bin /usr/lib/postgresql/15/bin --launcher ./tidemark --rows 20000000 --rate 30000 --control-seconds 15
```

0.5.0 is 35a32f09, and 0.6.0 is dc78f339. The columns are in the order of the runs. Triples are before, during and after the copy.

| | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 | 0.5.0 | 0.6.0 |
|---|---|---|---|---|---|---|
| Seed | not printed | 345296466 | 629016822 | 1296296373 | 2065692323 | 671220268 |
| Seconds | 352.46 | 118.36 | 255.00 | 145.97 | 302.92 | 105.69 |
| Output | **unchecked** | exact | exact | exact | exact | exact |
| Millions of rows when live | 28.3 | 25.4 | 27.1 | 25.7 | 27.7 | 25.2 |
| Worst lag, ms | 11,972 | 3,406 | 4,436 | 3,469 | 5,227 | 3,287 |
| Bytes a row | 1,048 | 730 | 924 | 765 | 1,016 | 727 |
| Nodes, µs a row | 29.85 | 18.28 | 26.27 | 20.29 | 27.76 | 17.34 |
| Brokers | 83.59 | 32.33 | 60.81 | 38.09 | 74.15 | 29.70 |
| Source | 53.83 | 22.67 | 42.20 | 27.69 | 46.65 | 20.22 |
| Writers' p50, ms | 2.9 / 647 / 32 | 1.6 / 7.6 / 8.3 | 2.1 / 15 / 3.2 | 2.8 / 12 / 5.6 | 3.4 / 7.8 / 5.1 | 1.5 / 4.2 / 50 |
| Their p99 | 38 / 17,203 / 1,715 | 4.6 / 10,813 / 57 | 7.1 / 18,039 / 324 | 11 / 10,600 / 873 | 16 / 10,641 / 60 | 6.5 / 525 / 3,576 |
| A typical second's p99 | 17 / 932 / 372 | 4.0 / 50 / 37 | 6.6 / 72 / 20 | 9.5 / 89 / 44 | 15 / 58 / 33 | 5.1 / 25 / 922 |
| Thousands of writes/s | 30.0 / 29.9 / 33.4 | 30.0 / 30.0 / 30.0 | 30.0 / 30.0 / 30.0 | 30.0 / 30.0 / 30.1 | 30.0 / 30.0 / 30.0 | 30.0 / 30.0 / **22.6** |
| The source's checkpoints | 0 / 10 / 0 | 0 / 3 / 0 | 0 / 6 / 1 | 0 / 3 / 1 | 0 / 9 / 0 | 0 / 3 / 0 |
| The whole run, s | 519 | 268 | 442 | 305 | 467 | 252 |
| Its cores' waits for the host, s | 1,686 | 756 | 1,353 | 1,046 | 1,095 | 578 |

- **The target of three times is missed.** The medians give 2.56, and 2.36 without the first run, whose check a limit of 480 s cut off. The pairs give 2.98, 1.75 and 2.87.
- **The host was busy.** The cores waited for a fifth to three tenths as long as they ran. 0.5.0 had earlier taken 133 to 240 s for this job, so the ratio says more than the seconds.
- **These runs do not show an unharmed source.** Writers fell seconds behind in every run, once while the nodes only followed. They shared cores and a disk with three brokers,
  and 15 s of control held no checkpoint. So the copy's share of that is not known. The next run should have `--source-cores` and the default control period.
- **The copy comes in bursts.** In the last run it put out 8 million rows between 22 and 32 s, and then stood at 11.1 million until 42 s. The other two runs of 0.6.0 have such a stretch too. We suspect the brake, and did not trace it.

## One keyed table

```sh
./tidemark bench --postgres-bin /usr/lib/postgresql/15/bin --brief copy brokers=3 stock=on rows=20000000
```

This is 2d2aafaa. There was time for two runs, and none for 0.5.0 beside them. Both were exact.

| rows/s | seconds | first row, and quarters, at | CPU s of node | of source | of brokers | µs a row | waits for the host, s |
|---|---|---|---|---|---|---|---|
| 1,058,833 | 18.89 | 1.07, 9.63, 13.28, 16.68 | 146.67 | 48.57 | 152.15 | 17.4 | 2 |
| 1,394,590 | 14.34 | 0.52, 5.51, 8.07, 10.17 | 123.34 | 44.50 | 97.85 | 13.3 | 29 |

**The target of 2 million rows/s is missed.** The first quarter took 51 and 38% of the time, and the rest ran at 1.6 and 1.7 million rows/s, which misses it too.

## Not run

`trial --rows 40000000`; keyless tables, UUID keys and `roofline`; warm CPU; Flink CDC. Lag, `debezium` and a table with no index were not run again on the final code.
