# The writers and the clock while 4,000 tables start

It follows [publishing-beside-writers.md](publishing-beside-writers.md), which left `trial --rows 20000000 --rate 30000 --source-cores 10` at 55 to 59 s, with a writers' p99 of 21 to 41 ms at the peak of reading.
The targets are 40 s, and a p99 of at most twice that while following. Where they conflict, the writers win.

**The peak is gone. The time got worse, and both targets are still missed.**

## Where the time goes

All runs had 32 cores, with the source's files in memory. In the four below, an agent sampled the stacks of the coordinator's threads ten times a second, and the brake logged each round.
They are one run each of 9ae76826, with constants changed, and were **not checked**. The host was busy in the first: its cores waited 93 s in all, against 1 to 4 s in the others.

| | as it was | cap 100 MiB/s | cap 120, no rests | cap 140, half the rests, two tables in a commit |
|---|---|---|---|---|
| All tables have started, s | 81 | 57 | 39 | 60 |
| All are live, s | 81 | 67 | 56 | 60 |
| Writers' p99 during the copy, ms | 67 | 7.9 | 9.8 | 11.3 |
| Their p99 in each 2 s of fast reading | 17 to 72 | 7 to 12 | 8 to 37 | 7 to 35 |
| The coordinator published, s | 14 | 7 | 8 | 16 |
| It rested | 29 | 22 | 0 | 19 |
| It confirmed and marked starts | 9 | 5 | 7 | 5 |
| Kafka made topics, meanwhile | 11 | 14 | 13 | 15 |
| Worst lag, s | 5.6 | 4.4 | 5.1 | 3.1 |

The run with no rests shows what binds when publishing does not:

| seconds | what goes on | what it waits for |
|---|---|---|
| 0 to 4.7 | The JVMs start, make the pipeline's topics, and elect | Requests to Kafka, one after another |
| to 11 | The set-up, the relay's start, placing all tables, starting the 25 largest | The same, and the source |
| to 15 | The brake doubles from 8 MiB/s | Its own rounds |
| to 36 | Tables start at about 190 a second, and reads run at the cap | The cap. The coordinator's one connection publishes, describes and marks in turn. |
| to 39 | A control period, as the start is over | The brake |
| to 56 | 2,700 small tables are read, at about 160 a second | **Not traced.** Reads were mostly under the cap, and nodes and brokers used about 13 of their 22 cores. |

## The cause of the peak

In the first run the brake read a mean of 100 to 140 MiB/s under a cap of 270 to 400. The cap follows twice the fastest round, so it never bound, and the readers came in bursts. The same mean under a cap that binds gave a third of the p99 or less, though on a quieter host.

The brake saw nothing wrong. It measures how long a writer has a transaction id, which was about 0.5 ms, and its noise and the source's own tail allowed 1.1. A writer that waits for a core has no id yet.
The earlier guess was that the brake took the copy's strain for the usual. That was wrong for this peak, in which it had no control period at all.

## What changed

**While tables start, the cap grows only to 96 MiB/s,** which is about what one of the source's cores sends. A copy that is faster already keeps its rate. The number comes from this trial on this hardware, so a weaker source still depends on the brake's cuts.

| option | verdict |
|---|---|
| The least rate until all have started, as up to 0.5.0 | It would add the whole start to the copy. |
| Doubling every 6 s meanwhile | Not run. It takes over 20 s to get to 96 MiB/s, and has passed 300 within 12 s more. |
| Publishing stops in control periods too | Not built. Publishing alone breaks the margin, so the brake would cut reads for it, and hold that cut for six minutes. |
| A cap nearer to the mean rate | Not built. It would also help after the start, but does not keep the mean from rising to where the source is busy. |
| Two tables in a commit | Publishing took twice as long, and the p99 was no better. |

**Publishing rests half as long:** once its own time, and three times while the writers are behind. Under a cap the rests were worth 2 ms of p99 at most, and took 20 s. They stay because a source with no room had a p99 of hundreds of ms without any. Half the rests were not tried on such a source.

## Where it ends

These ran in turns, with `--control-seconds 10`, and were checked. **There was time for only one run of the new code,** so the time is a weak figure. 74c6d42c also has other changes.

| | 9ae76826, on a busy host | 74c6d42c | 9ae76826 | target |
|---|---|---|---|---|
| Seconds until all are live | 77 | **66** | 54 | 40 |
| All have started by | 77 | 48 | 53 | |
| Writers' p99 during the copy, ms | 65 | **7.8** | 14.7 | Twice that while following |
| In the worst 5 s | 95 | 9.8 | 27 | |
| While following | 4.1 | 3.5 | 5.3 | |
| Worst lag, s | 5.1 | 4.5 | 4.6 | 5 |

So the ratio is 2.2, against 2.8 and 16, and the price on a quiet host was about 12 s.

## What stands in the way

- **The two targets conflict on this source.** The tables are about 4 GB as read. The first row comes after 11 s, so 40 s needs 140 MiB/s throughout. That rate gave a p99 of 11 ms, and 100 MiB/s already gives 8.
- **Publishing alone takes the p99 to between 5 and 10 ms,** before any fast reading, and the target is about 7.
- **Small tables come last, and leave the cap unused.** The last 2,100 took 18 s. Starting them among the larger ones might hide that time. It was not tried.
- After the start, the cap again goes to twice the fastest round. A copy with much left then has its bursts, which is the [known issue](../docs/open-bugs.md) of the writers' p99.
