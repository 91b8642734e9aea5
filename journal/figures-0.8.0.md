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
