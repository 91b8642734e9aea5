# A long way, or the copy's own queue

## The problem
A shard allows more chunks while they wait little longer than with nothing queued. It [put at most 1 s down to the way](lag-under-load.md), as shards otherwise build on each other's queues.
But with 4,000 topics, a shard's only chunk counted as 1.3 to 1.4 s on 32 idle cores. On 22 machines, beside 60,000 writes/s, the copy ran at 90 MB/s with its readers idle 97% of the time.

## Options
| option | verdict |
|---|---|
| Take the way as 2 s always | The fastest, below. But its lag reached 4.4 s on idle hardware, and it would triple the queue before a slow Kafka. |
| All shards drain at one moment, and measure the way then | Exact, but it needs messages between all planners, and costs seconds each time. Not built. |
| Each shard tries more chunks, and sees whether its wait grows | One of many shards hardly moves the common queue. Not built. |
| Little's law over the whole pipeline (5035c29d, taken out again) | The rate in `progress` times the wait is what all shards have on their way. Up to 12 MiB a shard, the wait counts as the way, and at most 2.3 s. If Kafka binds, the rate stays as the queue grows, so the way cannot grow with it. That held in a model, and failed on machines. |
| **A least way by the number of partitions (chosen)** | It is 1.2 s from 4,000 on. Measuring takes eight chunks, and a first copy's way grows faster than that. |

The least share of the allowed lag also rose from 0.3 to 0.5.

## Figures
`trial --rows 20000000` on 32 idle cores, in turns, at 09415352. The second column replaced the measured way by 2 s. A time limit ended every run before its check had ended, and four before the last table was live.

| | way of at most 1 s | way of 2 s |
|---|---|---|
| Idle source: millions of rows after 20 s, of 23.7 | 4.5, 9.5 | 8.2, 12.3 |
| Seconds until all were live | not reached, over 41 | over 36, 34.8 |
| Worst lag, s | 1.9, 2.3 | 3.9, 3.9 |
| `--rate 30000 --source-cores 12`: seconds | over 53, held by [the brake](brake.md#a-quick-start) | 53.8 |
| Worst lag, s | 2.3 | 4.4 |

The chosen rule aims at 1.7 to 2.2 s, which is between those two.

Little's law ran once, on 10 nodes and 12 brokers with large socket buffers, beside 60,000 writes/s. It gave 217 MB/s over 160 s from a cold start, and 317 to 341 in its best 30 s. The old rule had given 240 to 257 on warm nodes.
Lag reached 5.7 and 6.0 s, against 3.8. Each of those peaks cut the rate to about 100 for 20 s. Idle readers meant less room than we had guessed: with stock buffers, even `added_lag_ms = 8000` gave only 100 to 147 MB/s.
The worst lag was again twice the usual one, so no aim much above 2.3 s keeps the promise, whatever the way.

## Two more faults that the machines showed
Each change has a test in the model, but for the choice of the first table. Their gains were not measured when they were made.

- **Of five equal giants, one ended when the others had 45%.** A shard's share of the lag went by any lane that it held, and each held one of a table that was behind. Now only the tables that it plans count.
  Within a shard, the first allowance now goes to the table with the most left, not to the largest.
- **The rate took 15 s to come back after one long wait, and 40 s after a restart.** The first long wait ended the doubling for good. It now goes on up to half of the allowance that last met the limit.

## What is left
- Where a commit takes over 2.5 s by itself, the copy still crawls.
- The first chunks of all shards still come at once.
