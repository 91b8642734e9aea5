# Where the time goes in the main job

This is the work for 0.8.0. [lag-during-the-copy.md](lag-during-the-copy.md#where-the-time-goes-at-full-size) has the table for 0.9.0.

## The questions

One machine cannot show what replication over a network allows, so these need many.

1. **Where does the time of a large copy go today,** against the least that the same machines could need? Which share is computing, sending, disk and waiting, and why are the last machines last?
2. **What binds after each large change?** A quarter of the machines answers that, until they give a quarter of the target. Then the whole is run again.
3. **Does the copy return to its rate within 10 s** when a node and a broker are killed at its peak, and is the output exact?
4. **What do those machines give if none is starved by its host?** That takes a quarter more machines for a minute, of which those with the most stolen CPU are given back before the run.
5. **What does the copy reach from PostgreSQL with standbys, beside writers, and what does it cost them?** On one machine the servers, the brokers and the nodes take each other's cores, so the writers' latency there says little. The target of 600 MB/s needs about 18 brokers.

The customer's 30 TB do not fit: each machine has 24 GB of disk free. The largest size that does is 400 GB, on 48 brokers.

## Method

The machines were virtual, with AMD EPYC cores: 48 brokers and 32 nodes of 4 cores, and the store with seven replicas of 8. Five generated giants of 80 GB each stood beside the 4,003 usual tables, which took 60,000 writes/s.
So **no source disk was read**. A row counts as 200 bytes, and went out as `json`, into a topic for each table. The brokers had `num.replica.fetchers=4` and the system's socket buffers.
The machines are joined by tunnels that use their cores, and their hosts are shared: CPU that a host takes is called *stolen* below. Speeds vary up to twofold between machines and runs, and each figure is one run.

- Time runs from the first node's launch until `progress` says that every table is live.
- Each machine's counters in `/proc` were read every two seconds. "Computing" is the program's own CPU time, and "network" all other busy time, which is the tunnel and the kernel's interrupts.
- An agent in each node sampled all stacks four times a second, and timed a few methods.
- Lag is the age of the oldest shard's last report, as a `read_committed` consumer sees it, at its highest in each second.
- The output was checked with `audit`'s sums, against the generator and the whole log. One process followed the log, and the others each summed a share of the output.

### The limit

With every machine sending to six others at once, plain TCP moved a median of 300 MB/s into and out of each, for 2.1 cores. That is 3.5 ns of CPU at each end of each byte. A disk wrote 330 MB/s.
A row is about 110 bytes in the output and 60 as a staged chunk, and each is stored three times.

| for 2 billion rows | work | capacity | least time |
|---|---|---|---|
| The brokers' links | 1,020 GB received | 14.4 GB/s | 71 s |
| Their disks | 1,020 GB | 15.8 GB/s | 64 s |
| Their cores: 1,820 GB in and out at 3.5 ns, and 1.5 µs a row in Kafka | 9,400 s | 192 cores | 49 s |
| The nodes' cores: 860 GB in and out at 3.5 ns, and 1.6 µs a row to read and encode | 6,200 s | 128 cores | 48 s |

The µs are those of the bare program of `bench roofline`. **So the limit is about 70 s, or 5.7 GB/s,** with every core of every machine, and no writes to follow.
All of a table's partitions get equal shares, so the slowest broker sets the limit that counts. The slowest moved 112 MB/s, which makes it **190 s**.

## Before: 620227fa

It had `max_connections = 134`, as the default of 16 allowed only 16 shards. It chose 64 shards, and 26 partitions for each giant.

| | |
|---|---|
| **Time** | **1,021 s, or 392 MB/s.** That is 14 times the limit, and 5.4 times that of the slowest broker. Exact, over 2.03 billion rows. |
| Start: first rows | 96 s |
| Small tables live, by shard: half, 90%, last | 106, 108 and 112 s |
| Giants live, by shard: half, 90%, last | 880, 1,020 and 1,021 s. The giants ended at 807, 845, 880, 1,020 and 1,021 s, so the tail is in the second half and not in the last tenth. |
| A commit: typical, slowest 1% | 335 and 1,400 ms |
| Staging a chunk | 250 and 1,860 ms |
| Reading it | 140 and 1,050 ms |
| Lag | 2.7 and 18 s. It was over 5 s in 12% of the seconds. |
| Brokers, from 290 to 1,005 s | 19% computing, 13% network, under 1% waiting for the disk, 12% stolen, **56% idle** |
| Nodes | 14% computing, 7% network, no disk, 9% stolen, **69% idle** |
| What readers waited for | Work, 92% of the time |
| Mergers | The journal 91%, and staged chunks 5% |
| Senders | Their records' replicas 41%, the last commit's markers 31%, the transaction's coordinator 8%. They were idle for 3%. |
| Why the last were last | Waiting for others. Two giants had shards whose commits were slow, so their planners allowed the fewest chunks. |

The machines mostly waited, so it is their coordination that had to change. Four things made up the time.

1. **The start took half of the whole budget.** To confirm a partition's leader, a node asked every broker that holds any partition of its topic, one after another.
2. **So did a takeover, which took 10 s,** three quarters of them in those questions. Every giant stood still meanwhile.
3. **14 of the 32 nodes were taken for dead,** once each. All 14 had had their heap's first large full collection, and none of the 8 that had not. Three such collections that were logged took 510 to 580 ms, against a time-out of 800.
4. **One slow broker all but stopped the copy.** For 200 s a broker and a node had 65% of their CPU stolen. The copy fell to 180 MB/s, with readers parked 97% of the time and lag at only 2.3 s.

During the run I forced two full collections on one node and attached the timing agent to all, neither of which caused a takeover.
The writers held their rate for most of the run, but their p99 reached 9 s by its end. The store's primary served no reads, and why was not traced.

## After: 6551495d

This has the [new pacing](pacing.md), shards of their own for giants, a [quick start](quick-start-up.md), commits in which leaders do not wait for each other, [packed staging](packed-columns.md), G1, and replicas that are placed around the staging.
Tidemark had **default settings**, and chose 64 shards. The brokers also had `replica.fetch.max.bytes` of 16 MiB and `replica.fetch.response.max.bytes` of 64.
The machines were the 89 of 113 with the least stolen CPU in a test of 18 s. That gained little, as the hosts' load moved: they stole 14% of the brokers' time, against 12% before.

| | before | after |
|---|---|---|
| **Time** | 1,021 s, 392 MB/s | **513 s, 780 MB/s.** Its best 25 s gave 1,276. Exact, over 2.02 billion rows. |
| Against the limit of 70 s | 14 times | 7.3 times |
| Start: first rows | 96 s | 18 s |
| Small tables live, by shard: half, 90%, last | 106, 108, 112 s | 39, 47, 47 s |
| Giants live, by shard | 880, 1,020, 1,021 s | 493, 513, 513 s. The giants ended at 410, 479, 494, 511 and 513 s. |
| A commit: typical, slowest 1% | 335, 1,400 ms | 210, 1,400 ms |
| Staging a chunk | 250, 1,860 ms | 300, 1,540 ms |
| Reading it | 140, 1,050 ms | 160, 790 ms |
| Lag | 2.7, 18 s | 3.0, 7.4 s |
| Seconds with lag over 5 s | 12% | 2.8%, and 9.0 s at worst |
| Nodes taken for dead | 14 | 0 |
| Brokers: computing, network, stolen, idle | 19, 13, 12, 56% | 22, 15, 14, 48%, from 50 to 490 s. The disk was under 1%. |
| Nodes | 14, 7, 9, 69% | 30, 9, 15, 46% |
| Readers waited for work | 92% | 67% |
| Mergers for the journal, and for staged chunks | 91, 5% | 74, 17% |
| Senders for replicas, markers, the coordinator | 41, 31, 8% | 48, 18, 18% |
| Why the last were last | Waiting for others | A slower machine. Two brokers and three nodes had over 40% of their CPU stolen, and each giant goes at the pace of its slowest. |

The writers averaged 58,200 writes/s, and their p99 was 2.8 s after a minute and 16 s at the end. The store's primary was two thirds busy with them and with nine readers of its log, and served no read.
No run without Tidemark was made, so **this does not show that the source was unharmed.**

### The runs in between

Those that were stopped were not checked. The machines differed each time, so only the runs on one set can be compared: the two of cf500ed0, and the last here with the one above.

| build | machines | MB/s | what bound it |
|---|---|---|---|
| b3aa4543 | 10 nodes, 12 brokers, 80 GB | 90 to 145; stopped | One broker was 97% busy and the others 37%. Its compiler was still at work after four minutes. Lag was 5 to 13 s. |
| 63d40941 | The same, with that broker replaced | 287 from start to end, and 400 once warm. Exact. | The brokers, which were two thirds busy and took 2.7 bytes for each byte of rows. |
| cf500ed0 | All, with 20% stolen | 450 to 610; stopped | Lag. A shard whose coordinator or checkpoints were on a starved broker took 1.2 s for a commit, so the wait reached the pacing's aim with little queued. |
| cf500ed0, `added_lag_ms = 8000` | The same | 500 to 780; stopped | A broker with 68% stolen, to which the placement had given 50 MB/s against a mean of 35. Lag was 6 to 14 s. |
| 6551495d, stock `replica.fetch.max.bytes` | Those of the run above | 550 to 740; stopped | The staging's replication |

**The placement.** Kafka deals 64 partitions of staging out to 48 brokers so that some hold six and others three, and the giants' replicas were spread as if those were not there.
Brokers received 27 to 55 MB/s. With the staging counted they received 43 to 51. What that gains in time was not measured by itself.

**The followers' fetches.** A follower takes at most 1 MB of a partition in a fetch, and a staging partition holds many small batches of two or three lanes. One was 22 MB behind its leader, where no partition of output was 1 MB behind.
With the larger limit, the 90th percentile of staging a chunk fell from 3.6 s to 0.87 s. The rate at that stage of the run was about the same, as a broker then had 60% stolen.

**Faults at the peak,** in the run of 63d40941. A node with two shards was killed at 450 MB/s: lag reached 5.3 s, and the rate stayed above 300. A broker was killed 27 s later and left dead: output stopped for about 7 s, lag reached 13.6 s,
and the rate was above 400 again 13 s after the kill. Both miss the targets for lag, which are 5 s, and 3 s more than Kafka's own failover of 9. They were not tried on all the machines.

## What stands in the way

- **Every large table goes at the pace of the slowest broker.** Its 26 partitions get equal shares and have 78 replicas, so nearly every broker holds one. With a wide window, the shard on a starved broker took 3.6 s for its records where the median took 0.18, and the other brokers were half idle.
  No pacing can mend that. It takes moving replicas off that broker, or shares that are not equal, which a hash of the key does not allow.
- **Below that, lag binds.** A commit is six replicated writes in a row. At 150 to 200 ms each on a starved broker, two commits use up most of the 3.4 s that the pacing aims for. More allowed lag bought about a quarter.
- **On sound machines, bytes bind.** A row enters the brokers as 510 bytes, a third of them for staging. Twelve brokers of 4 cores carried 400 MB/s while two thirds busy, so 2.1 GB/s would take about 64. That was not shown.
- **The start** gave all shards to the coordinator's own node, and spread them a second later, so each was taken over two or three times. First rows came after 11 to 24 s. The first assignment now waits for the nodes, which was not run at this size.

The next steps would be, in order: [staging that avoids slow brokers](slow-brokers.md), which gained a fifth as an experiment; a balancer that knows a node's speed; and advice to move a slow broker's replicas.

## From PostgreSQL with standbys

PostgreSQL 18 and each of its four standbys had 8 cores. There were 12 nodes and 18 tuned brokers of 4 cores, and the writers had a machine of their own. `load --rows 50000000` made 4,003 tables with 54 million rows, 11 GB on disk, which fitted in memory.
A database so small gets 16 connections by default, so `shards = 32` and `max_connections = 46` stood in for a large one. Each column is one run on the same machines, and the brokers were cold only in the first.

| | dabc25fd | dabc25fd with longer waits for locks | 5df752be, with [the fix](bugs/largest-table-started-last.md) |
|---|---|---|---|
| **Time** | 156 s | 160 s | **102 s, or 110 MB/s** |
| The limit: `check` forecast 900 MB/s for these brokers | 12 s | 12 s | 12 s |
| Best 10 s, MB/s | 210 | 264 | 295 |
| First rows | 19 s | 17 s | 13 s |
| The largest table started, and was live | 119, 155 s | 137, 159 s | 10, 49 s |
| Shards with all their tables live: half, 90%, last | 119, 156, 156 s | 138, 159, 160 s | 101, 102, 102 s |
| A commit: typical, slowest 1% | 335, 1,540 ms | 129, 490 ms | 277, 1,270 ms |
| A snapshot on a standby | 172, 2,730 ms | 189, 540 ms | 107, 590 ms |
| Reading a chunk | 50, 370 ms | 37, 335 ms | 55, 590 ms |
| Seconds with lag over 5 s, and the worst | 3, and 7.7 s | 0, and 3.3 s | **13, and 10.4 s** |
| Nodes, from 15 to 95 s: computing, network, stolen, idle | 24, 5, 23, 48% | 25, 7, 19, 49% | 26, 5, 20, 48% |
| Brokers | 28, 8, 16, 48% | 16, 11, 17, 56% | 18, 10, 22, 49% |
| Standbys: busy, disk, stolen, idle | 24, 4, 13, 59% | 13, 1, 7, 79% | 18, 2, 13, 67% |
| The primary | 44, 7, 15, 35% | 31, 1, 54, 15% | 35, 2, 32, 32% |
| Writes/s: asked for, and made during the copy | 30,000, and 600 to 22,000 | 10,000, and 700 to 7,000 | 10,000, and 3,800 to 5,900 |
| `verify` | All 4,003 tables exact | Five large or hard ones exact | The same five exact |

**The target of 600 MB/s is missed.** The runs differ in their write rates and in what the hosts stole, so only the order in which tables started can be put down to the fix.

- **Why the last were last: waiting for the coordinator.** In the third run nine tenths of the rows were out after 54 s. The rest of the time went to publishing small tables, at 30 to 100 a second, with rests for the writers. That cost is fixed, so it would not show in 30 TB, and 11 GB cannot show the steady rate.
- **A snapshot on a standby takes two to five times as long as the read that it serves.** It writes a stamp on the primary and waits for the standby to replay it. Chunks of so small a database are small, so this too shrinks with size.
- **This says nothing of the harm to writers.** They were behind their schedule before the nodes started, in every run: each statement crossed the network, and the primary's host stole up to half of its time.
- **The standbys' disks read less than they sent** (0.5 to 0.7 times), with the data in memory. The threefold of 0.6.0 came from standbys with less memory than data, and was not reproduced or explained.
- The worst lag was on two shards, in the first 35 s. Some nodes and brokers had half of their time stolen then, but I did not trace it to them.
- **`verify` of all tables took 460 s,** one table after another, with several round trips for each. That is an open bug.
- A fourth run never started, as I had set the database up with an older build's script. All four cost 126 core-hours.

They were made before the copy was [held to 96 MiB/s](publishing-beside-writers.md) while tables start beside writers.

## The collector

In the first runs after the baseline every other node had G1, and the rest the parallel collector with fixed sizes. The figures are of the 32 nodes under cf500ed0, over six minutes.

| | all pauses of the median node | longest pause of each node | CPU, median |
|---|---|---|---|
| Parallel, `NewRatio=7`, `-UseAdaptiveSizePolicy` | 10.4 s | 215 to 743 ms | 1.10 cores |
| **G1 (chosen)** | 2.9 s | 69 to 236 ms | 1.09 cores |

My first guess was that the full collection was long by itself. A forced one took 200 ms. A natural one also shrinks the heap from 3.9 GB to 1.1, and most of its time is the kernel's, in giving those pages back.
`MaxHeapFreeRatio=100` did not stop that. Fixed sizes did, and left the pauses above. `up` keeps the parallel collector, with a heap that cannot shrink.
