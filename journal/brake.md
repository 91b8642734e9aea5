# One controller for the source's room

## The problem
Beside 15,000 writes/s the [main trial](../docs/trial.md) read at 15 to 40 MB/s, at or under the brake's floor, and the
writers' p99 during the copy was still 60 to 3,500 ms, against 3 to 13 with no node. Two controllers, a brake and a throttle, watched the
source with different baselines and levers, and one of those levers ended reads. They became one. That alone did not help: the trial
then took 219 to 372 s, with a p99 of 62 to 884 ms.

## What slows the writers
We sampled `pg_stat_activity` 50 times a second, and each process's CPU time, beside the writers' latency. The source had 8 virtual cores.

| suspect | finding |
|---|---|
| Checkpoints | **The main cause, with no node running too.** Full-page images make 40 to 140 MB/s of log, so a checkpoint ends every 30 to 50 s. It syncs over 10,000 files for 2 to 6 s. If the recycled log segments run out meanwhile, every commit waits while a new one is filled with zeros, for 60 to 200 ms. |
| The trial | **Unfair.** Its control period of 25 s began just after a forced checkpoint, and so never held the end of one. Every copy held several. |
| The brake | **It blamed the copy for those stalls**, as each ended during a control period. In one run it was at its floor after a minute, and stayed there. |
| CPU | **The real limit.** Writers take 1 to 3 cores, following takes 1 with its network, and each 60 MB/s of reading takes 1 more. At 5.5 busy cores, whoever holds the lock on the log waits for a core, and the writers fall behind. |
| Hint bits | Real. The first read of a changed page logs it whole. With no brake the log grew from about 60 to 100 MB/s, and checkpoints came every 20 s. No reader can avoid that on a primary. |
| Publishing tables | Real. Each writer searches all its cached plans once for each table. With 3,000 plans, a commit of 50 tables stalled it for 24 to 59 ms, and one of 5 for 6 to 13. |
| Autovacuum | The source's own. While it analyses hundreds of tables, the writers plan their statements again, and took up to twice the CPU. With no copy that put them over a second behind on the busier hosts. |
| Snapshots that paused reads hold | A wrong guess. Holding one for 10 s did not change the writers' CPU time. |

With no node at all, the writers' median moved between 0.9 and 3.8 ms within minutes. That is many times the margin that the brake is to keep.

| how the copy ran, one run each | seconds | p99 in ms while copying | while following |
|---|---|---|---|
| No brake, about 90 MB/s | over 142 | up to 5,000 for 5 s | |
| A fixed 55 MiB/s, which was reached | 194 | 1,475 | 16 |
| Cut only if the strain returns (9bca73c5) | 297 | 125 | 21 |
| And step aside for a checkpoint's syncs (211484f9), with a usual that was too high | 148 | 77 | 55 |

So no fixed rate will do. Between the bad moments the source bears 60 MB/s or more, and in them it bears nothing.
[Benchmarks](figures-0.4.0.md#beside-writers) has the present figures. The final code's two runs took 287 and 299 s, where builds an hour older took
148 to 315. The hosts and the pacing of chunks had both changed, and we did not separate the two. At 5,000 writes/s, one run of 211484f9's brake took 232 s,
with a p99 of 18 ms against 8 while following.

## Telling the copy's harm from the source's own
| option | verdict |
|---|---|
| Cut at once, and regrow fast | The first brake. Every checkpoint costs the rate. |
| Stop the copy for a moment, and cut if that helps | A bad moment that ends by itself during the stop looks the same as relief. |
| The same, but cut at the second finding in a minute, or the first if it is gross (0356b14) | Two checkpoints are two findings, and each is gross. |
| Judge the 3 s after a control period, as those were not picked for being bad | In the model it settled at up to 276 MB/s, where 200 is the margin. |
| Stop, go on at the same rate, and cut only if the strain comes back (chosen) | A bad moment costs its own length. Real harm lasts about a second longer. |

Stopping is right in either case, as the copy makes the source's own bad moments worse. So the brake reacts in three rounds of 250 ms,
where it took three of 500. A checkpoint's syncs can be seen before they hurt, so for those it does not wait for strain at all.

A control period is also the only way to learn the usual in the middle of a long copy. There is one each minute, which costs 4%.
Four faults were found only in real runs, and each now has a case in `BrakeTest`.

- Writers that are behind stay busy until they have caught up, so their strain became the usual. A control period now waits for that.
- With few writers, three rounds often dipped by chance, and passed for relief. In the model, asking for a standard error more raised the rate from 410 to 517 of 600 MB/s.
- Each short stop put off the control period that was due. A usual from the start of the pipeline then lasted for the whole copy.
- Where samples seldom met a writer, the usual and its noise were both zero, and any writer passed for strain. The noise is now at least one count.

`BrakeTest` holds the controller to a model with sampling noise and a delay of 300 ms, over ten seeds. Its bounds are tight: over 100 seeds,
up to 9 fail a case, by a needless cut or a rate that settles too high. The constants were chosen with those tests in view.

## The mean and the tail
The margin is on the p99, and only the mean can be seen. The first rule, that the mean may lose half the margin, came from pgbench,
whose p99 was twice its mean. Where the source's own stalls make the p99, a delay to every write is a far smaller part of it. So the mean
may also lose the margin of the tail that marks' commits show without the copy, counted up to three times the mean. That is up to 35% at the
default margin. The price is that the p99 of a calm second can double or triple while that of the whole copy hardly moves, so the trial reports both.

## Starting tables
Publishing goes on through control periods, so it would pass for the source's own strain. Up to 0.5.0 the copy therefore stayed at its least rate meanwhile,
which cost about 20 s for 4,000 tables. On a source with little room, publishing alone put the writers 0.9 s behind, so it also waits between
batches while writes take twice the usual. Making it wait in every control period was not built, as a start would then take over twice as long.

## A quick start
That least rate, and doubling only every 6 s, meant over a minute before a source with room was read at 300 MB/s. The rate now doubles in three rounds until the first cut, also while tables start.

| first cut beside writers | in `BrakeTest` |
|---|---|
| By 28%, like the others | The overshoot needs a second cut, and one seed harmed writers for 1% of the time. |
| By half | One seed used 123 of 200 MB/s. |
| By 40% (chosen) | Both hold. |

`trial --rows 20000000 --rate 30000 --source-cores 12 --control-seconds 6` then ran twice on 32 idle cores. Neither run was checked.

- In one, the cap was 172 MiB/s after 13 s, and all tables were live after 53.8 s. A typical second's p99 was 3.7 ms before the nodes, 12.9 during the copy and 8.2 while they followed.
  The whole copy's p99 was 54 ms, against 7.8. **So the margin is not kept.** But the control periods were too short to hold a checkpoint, and 5 s in which the copy stood still had a p99 of 60 ms.
- In the other, the cap stayed at 10 MiB/s for 20 s. Publishing had slowed the writes, each control period moved the usual only a little, and so the next one followed at once. The p99 reached 76 ms with the copy at that rate.

So while tables start, the usual now counts as one round, and a control period all but replaces it. Doing so whenever strain outlasts a control period let noise
raise the usual: the model settled at up to 337 MB/s, where 200 is the margin.

## The lever
Only the rate. [The first brake](postgresql-writers-latency.md) found that a cap alone left the tail high, as eleven reads filled
their sockets at once. Reads that share a rate evenly stay in step, so they take turns of about a chunk.

A cap was divided among all connections, so a copy that used one of eleven got an eleventh of it. A node's
readers now share one cap, and the coordinator gives what some nodes leave to those that are held back.

Where the cap does not bind, reads still come in bursts. At about 35 MB/s a calm second's p99 was 13 to 20 ms then, and 7 to 12 in another run under a cap.
Holding the cap closer to the mean rate is the next thing to try.

## One brake for each server
With one brake for all, the primary's checkpoints stopped reads on a standby, and nothing watched the standby itself. A brake inside each
node would need no messages, but its control periods would not coincide with the other nodes'. So the coordinator runs one for each server. Its sign on a standby is how long
received log waits for replay. The age of the last replayed commit was turned down, as it includes the difference between two clocks.

On 80 machines the primary's brake still held back reads of the store's replicas. The store's sessions named the primary for every read, which c0eff3f6 has mended.

## What it cannot see
Writers are sampled 20 times a second. With three in a transaction on average, a round is uncertain by a quarter, and a rise of the mean by less than
about 15% is seldom proved. Time that writers spend queued in the application is not seen at all, so a source that is overloaded by itself
still gets reads at the least rate. Tidemark's own marks count as transactions, which hides some more on a source with few writes.

## Details, as built

### Writers beside a copy in 0.5.0

**A default copy does not keep the writers' p99 within `source.max_slowdown_percent`.** pgbench makes 2,000 transactions a second on PostgreSQL 15, while a table of
2 million rows is copied. Two commits took turns on an idle virtual machine of 32 AMD EPYC cores: 54d65ec2 has the brake of 0.5.0, and 6ebf1220 still that of 0.4.0.

```sh
TIDEMARK_POSTGRES_BIN=/usr/lib/postgresql/15/bin RATE=2000 ROWS=2000000 ROUNDS=1 QUIET_SECONDS=15 \
  service/src/test/scripts/writer-latency.sh 0-3 8-23
```

| | brake of 0.4.0 | brake of 0.5.0 |
|---|---|---|
| Writers' p99 while the nodes only follow, ms | 7.4, 4.6, 5.8 | 5.3, 4.8, 5.1 |
| Their p99 during the copy, ms | 84.8, 53.9, 19.5 | 62.3, 6.4, 15.1 |
| Their p50 while the nodes only follow, ms | 2.4, 1.6, 2.3 | 2.0, 1.8, 2.0 |
| Their p50 during the copy, ms | 2.8, 2.2, 2.0 | 2.0, 2.0, 2.0 |
| Seconds of reading | 17, 17, 17 | 20, 48, 21 |
| Worst `tidemark_lag_seconds` | not recorded | not recorded, 0.46, 0.31 |

The ranges of the p99 overlap, so these runs prove no gain. Copies this short do not show what holding a cut for minutes does. The output was not checked.

### Load on the source

The coordinator has a **brake** for each server, which slows that server's reads when it is under strain. It reads these
signs four times a second. "The usual" is what the sign shows without the copy.

| sign | server | may rise to |
|---|---|---|
| The mean time of the application's writes | the primary, on PostgreSQL | the usual plus half of `source.max_slowdown_percent`, plus that percentage of the source's own tail |
| The median time that a mark takes to commit | the primary | twice the usual, plus 10 ms |
| The time that received log waits for replay | a standby | twice the usual, plus 250 ms |
| The fewest of the application's connections that were at work | each | twice the usual, plus 8 |

The source's own tail is how far its slow commits (p95) exceed the median with no copy, counted up to three times the usual.
If `synchronous_standby_names` is set, commits may wait for a standby, so the primary's brake then holds back the reads of all servers.

When a sign has been too high for longer than its noise explains, which is 0.75 s at the least, the copy all but stops for a
**control period**. That lasts one to three seconds, or up to seven while writers are still catching up.

| what follows | what the brake does |
|---|---|
| The sign stays high. | The strain is the source's own, and becomes the usual. After seven seconds of it, the rate is halved all the same. |
| The sign falls, and stays low when the copy goes on. | Nothing, as a bad moment has passed. |
| The sign falls, and rises again with the copy. | It cuts the rate by 28%, or by half if that keeps happening, but never below 4 MiB/s. Beside writers, the rate then stays down for six minutes from the first such cut. With none, it makes the cut up in about 40 s. |

While the application writes, a copy begins with a control period and has another each minute, or sooner if writes become much
faster than the usual. It starts at 8 MiB/s and can double each second until its first cut, and every 6 s after it.
Tables are started 500 at a time, with a wait of up to 3 s between batches while writes take twice the usual.
The copy also pauses, for up to seven seconds, while a checkpoint forces its files to disk. Only a superuser or a member of
`pg_read_all_stats` can see that moment, and for any other role the copy stops about a second later, when writes have slowed.
A source with no writers and no strain is not capped. Reads only wait, and are never ended.

Each cap is shared among the nodes, and so is `source.max_read_mb_s`, which holds for all servers together. What some nodes leave
unused goes to the others, so a single read can have all of it.
