# Lag during the copy, and the machines' idle time

## The questions for many machines

On one machine all brokers share their cores and have no network between them, so these need more.

1. **On 12 brokers and 9 nodes, the copy of 49 GB makes 155 MB/s with the machines over half idle, and lag passes 5 s. What does each wait for?**
   That is the smallest cluster on which the fault has been seen.
2. **What do more shards, more partitions, more readers and a lower aim each give there,** in rate and in the worst lag?
3. **What does the result give for 400 GB on 80 machines,** is it exact, and what does it cost the writers against a run of theirs alone? That is run once.
4. **What does 0.8.0 give on those same machines?** The hosts' load differs too much between days to compare with its own run.
5. **At that size, what do 320 joining nodes, a node's death and a frozen broker cost in lag?** One machine cannot start so many beside the customer's load.

## Method

It is [that of 0.8.0](where-the-time-goes.md#method): generated giants beside 4,003 tables and 60,000 writes/s, with brokers and nodes of 4 cores. The store had one or two replicas for 21 machines, and seven for 80.
The brokers were stock, with the three settings of the sizing page and three controllers. They were started afresh for each run.
A probe also timed each broker's answer to a request that does nothing, and an agent read their counts of requests.

**Each figure is one run, and the hosts' load moved between runs.** Mostly one to three machines had 30 to 55% of their CPU stolen. So the rates of two runs say little by themselves, and the causes below rest on the traces.
Only the runs marked so were checked.

## What the machines waited for

- **The planner raised its aim when it should have cut it.** It took five times a commit's last steps for the way. A full broker slows those steps too: in one trace they went from 200 to 595 ms in 20 s, and the aim from 2.0 to 3.4 s.
  The allowance grew from 19 chunks to 36 while waits were already 3 s, and lag reached 6.2 s. So the ceiling of 3.4 s was no slack that was too small. It was where this loop stopped.
- **Nobody steered by the small tables' shards.** With 32 shards they had four, of 1,100 partitions each. Their commits took 1.4 s, and their lag reached 9.5 s while the giants' planners saw 2.
- **Tasks that waited for a reader counted as proof that Kafka could take them.** Behind a slow replica an allowance grew to 130 chunks, or 2 GB, all of which could have come at once.
- **Eight shards were too few.** Each spent 0.55 to 0.75 s of a commit on its records, and the brokers were half idle.
- **A broker's CPU goes to fetches, and not to rows.** In a profile, 61% of its Java time was followers' and consumers' fetches, and 5% appends. Each small write wakes several. The brokers used nearly as much at 150 MB/s as at 250.
- **One slow machine sets a table's pace,** be it a broker or a node.

## The runs on 21 machines

Three sets of machines were used. "Steady" is MB/s once the small tables were live, and "late" the seconds with lag over 5 s.

| set | build | slow machines | steady | whole | late | worst lag, s |
|---|---|---|---|---|---|---|
| 1 | 0.8.0 | A broker | 135 to 235 | stopped | 17 of 110 | 6.9 |
| 1 | 635d9220, with 32 shards and 36 readers | A broker, the replica | 215 to 320 | stopped | 27 of 93 | 9.5 |
| 1 | The same | The same; less so at first | 220 to 410 | stopped | 7 of 103 | 6.2 |
| 2 | With the new pacing, at `added_lag_ms = 700` | Two brokers, a replica | 160 to 265 | stopped | none of 60 | 3.7 |
| 2 | The same, once their leaders had been moved | The same | 230 to 290 | stopped | 3, at the move | 5.8 |
| 2 | That pacing with 64 shards | Two brokers | 170 to 300 | stopped | none of 90 | 4.2 |
| 2 | That pacing with 32 shards | None | 420 to 490 | stopped | none of 63 | 2.9 |
| 3 | d0ff214d, at default settings from here on | A broker, a node | 205 to 385 | stopped | 28 of 192 | 11.4 |
| 3 | With 8 shards for small tables, and fewer writes to the journal | A node | 285 to 520 | stopped | 21 of 133 | 18.7 |
| 3 | Avoiding a slow broker for some giants | A node | 365 to 525 | stopped | 7 of 118 | 8.8 |
| 3 | **0.8.0** | A node, and two brokers a little | 125 to 260 | **335 s, 155 MB/s** | 28 of 326 | 8.8 |
| 3 | bfc76efb, checked exact | A node | 415 to 500 | **160 s, 318 MB/s** | 2 of 154 | 5.2 |
| 3 | f89878d3, which gives a slow node no shard | A node, a broker | 310 to 500 | **146 s, 348 MB/s** | 3 of 138 | 6.6 |

Sets 1 and 2 are the same machines but for the source and one broker. One more run of set 2 is left out, as a slip in my prototype ended five nodes.

The lags of 9 to 19 s in set 3 were one bug: a shard that moved to a late node [waited for topics that were being made](bugs/takeover-waited-for-new-topics.md).
In the run of bfc76efb four giants ended by 125 s, and the one with two shards on the slow node at 160. In the last, all ended within 6 s of each other. Its 6.6 s came when that node looked quick for a moment, and got three shards at once.
A node now counts as slow for a minute. That was not run again on these machines.

## What was changed, and what each gained

| change | by itself |
|---|---|
| 32 shards and 40 readers for 49 GB, where there were 8 and 10 | About a third more beside the same slow broker, and more lag (rows 1 and 2) |
| The way comes from the quickest commits of the last 20 s. A wait that slow commits explain leaves the allowance as it is. Any shard's lag over 3.5 s cuts it. Queued tasks do not count. | The worst lag fell from 9.5 s to 3.7 at about the same rate (rows 2 and 4). The four were not timed apart, and that prototype had a lower `added_lag_ms` and cut at 2.5 s. |
| A shard for every 512 topics | Their commit fell from 1.0 s to 0.6 s (rows 8 and 9) |
| The relay gathers for up to 100 ms if there are many shards | Writes to the journal fell from 1,690 a second to 520, and followers' fetches from 8,600 to 6,800 at a higher rate (the same rows). It adds up to that much lag. |
| The largest topics avoid slow brokers | That broker received 28 MB/s where the mean was 78. The gain in rate was not timed alone. It picked the brokers that were slow under load in the four runs that I looked at. It costs a second at the start, and the others' disks up to a fifth. |
| A slow node gets no shard | The tail fell from 35 s to 6 (the last two rows). A sleeping thread woke 2 to 4 ms late there, and 0.2 to 0.7 ms on the others, idle or busy. |
| Roles are spread over machines | Shown in a simulated cluster only. A thousand nodes were not run. |
| [Staging on the quickest brokers](staging-on-quick-brokers.md) | In all of set 3 but 0.8.0 |

## What lost

- **Moving leaders off a slow broker during the copy.** I expected it to shed two thirds of that broker's work. It halved what the broker sent, and the broker stayed full, as its time goes to fetches. The rate rose by about a fifth.
  The move itself gave a lag of 5.8 s, and it needs `ALTER` on the cluster. [moving-leaders.patch](moving-leaders.patch) is the program that did it.
- **Going by the quickest commit alone.** In the model, a way that grows with thousands of new topics then took the allowance from 128 chunks to 1, for half a minute. Hence the waits that neither grow it nor cut it.
- **`added_lag_ms = 700` as the default.** It slowed the growth on a long way by half in the model, and 1000 kept the lag down well enough.
- **Committing at most every 500 ms.** The commits' mean time hardly changed, as a busy merger cuts that gap short.
- **64 shards on 12 brokers** gave no more than 32 beside slow brokers, and kept the brokers busier.
- **Letting other lanes run ahead** was not built. A chunk has rows of every lane, so it would take a second read, and a lasting slowness would end the table no sooner.
- **Live changes that pass a chunk's bytes** were not built. A lane's records are in the journal's order, so only a shorter queue helps them.

## Where the time goes at full size

This is f89878d3 with that minute, at default settings, on 48 brokers and 32 nodes. It chose 128 shards, and 52 partitions for each giant. The machines were taken as they came.
0.8.0 then ran on the same machines, whose hosts took less by then. [Its own run](where-the-time-goes.md#after-6551495d) had made 780 MB/s, so **over half of the gain against that figure is the hosts'.**

| | 0.8.0 | now |
|---|---|---|
| **Time** | 370 s, 1,090 MB/s. Not checked. | **301 s, 1,340 MB/s.** From 40 to 260 s it made 1,530. Exact, over 2.01 billion rows. |
| Against [the limit](where-the-time-goes.md#the-limit) of 70 s | 5.3 times | 4.3 times |
| Start: first rows | 12 s | 19 s. A second of that times the brokers, and twice the shards are taken over. |
| Small tables live, by shard: half, 90%, last | 33, 41, 41 s | 28, 29, 38 s |
| Giants live, by shard | 353, 368, 370 s | 296, 300, 301 s |
| The five giants ended at | 298, 306, 353, 361, 370 s | 267, 272, 296, 297, 301 s |
| A giant's commit: typical, slowest 1%, as means over 5 s | 155, 1,480 ms | 280, 960 ms |
| A commit of small tables | 680, 5,240 ms | 390, 630 ms |
| A chunk's wait for its commits | | 1.6, 3.6 s |
| Lag: typical, worst | 3.1, 8.8 s | 2.8, 5.5 s |
| **Seconds with lag over 5 s** | 66 of 362 | **3 of 287** |
| Brokers: computing, network, disk, stolen, idle | 26, 21, 0, 3, 49% | 34, 25, 1, 7, 34% |
| Nodes: computing, network, stolen, idle | 33, 12, 2, 52% | 45, 15, 4, 37% |
| Readers waited for work | | 84% |
| Mergers for the journal, and for staged chunks | | 80, 12% |
| Senders for replicas, markers, the coordinator | | 51, 15, 18% |
| Why the last were last | | Waiting for others. Each giant goes at the pace of its slowest shard, so once two had ended the others could not take up their share, and the rate fell to between 700 and 1,100. |
| Writers' p99, which was 63 ms in 87 s with no node running | 131 ms | 575 ms |

The writers kept their rate. In the new build's run their p99 was under 100 ms for 90 s, and rose in one stretch of about half a minute. Their own machine had 31% of its CPU stolen then, against 8% under 0.8.0.
In the two shorter runs below it was 112 and 64 ms. So **these runs do not settle what the copy costs them.**

## Faults and joining nodes at full size

These ran on the same machines with f992c06e, and were stopped unchecked. Between the faults the first made 1,730 to 2,120 MB/s, with lag mostly under 3 s.

| | worst lag, s | |
|---|---|---|
| A node with four shards is killed | 3.8 | The rate was back within 8 s. |
| A broker freezes | 14.2 | Commits waited 10 s for Kafka to give it up, and the slowest 3 s more. So the target of 3 s is **missed** by about one. The rate was back 6 s later. |
| It wakes after 30 s | 2.6 | |
| 320 nodes of 512 MB join in 40 s, ten on each machine | 33.7 | [Nearly every shard moved.](bugs/joining-nodes-moved-every-shard.md) |
| The same with that fix | 7.2, and over 5 for 6 s | The new JVMs filled the machines' cores for a minute. The rate fell to 200 MB/s, and was at 900 a minute after the last had started. Readers are still spread over all nodes at once. |

## What stands in the way

- **Lag still passes 5 s, by half a second.** One of the three seconds was the shards' first reports, before any row. The other two were one giant's shard, while a broker that had been quick at the start had 42% of its CPU stolen.
  What is on its way when a machine slows must still pass it. Only a smaller allowance bounds that, and the rate would fall with it.
- **A shard that moves in a busy copy costs 4 to 7 s.** So a node that slows later keeps its shards.
- **Nodes that start on busy machines take the cores of those at work.** Ten on four cores still break the promise.
- **One far broker of three keeps 41 to 45% of the rate,** and the target is 70%. It holds a replica of everything, so no placement avoids it, and a chunk [waits 2.1 s there with nothing queued](slow-brokers.md#a-far-broker).
  [That copy](../docs/benchmarks.md#one-table-beside-busy-topics) is 3 to 6% slower than under 0.8.0 on a quiet host, probably as the allowance now stops at a lag of 3.5 s. `copy-beside-topics` was not timed.
- **The machines are now two thirds busy,** and a quarter of the brokers' time is the network's. At this cost for each row, all their cores would give about 2,300 MB/s. The start and the tail took the whole from 1,530 to 1,340.
- **A table's own pace is about 310 MB/s,** as 48 chunks are on their way for 2.5 s. That is why the tail is slow, and it is under the 420 MB/s that 6 TB in four hours needs, unless that table has more of the shards.
