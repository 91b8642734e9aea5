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
- **Every run stalled after the copy,** and only two during it. The cause is still not known. We suspect the disk, which the source shares with brokers that have just taken gigabytes. The next run should give the source its own disk, sample its wait events, and have a control as long as the whole run.
