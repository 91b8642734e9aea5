# The runs on many machines

These are the full results behind [Sizing](../docs/sizing.md) and [Faults](silent-broker.md#separate-machines).
[Running on separate machines](scale.md) tells what was learned from them. The thousand nodes ran a build from just before
0.1.0, and the other sizing runs builds between 0.1.0 and 0.2.0. So they predate Zstandard, the staging that bypasses
replication, and plain batches. Only [the last section](#on-disks-and-stock-brokers) is of 0.4.0.

The trials ran on separate AMD EPYC virtual machines, joined by tunnels that use their cores. With all of them sending at
once, plain TCP gave each machine 210 to 450 MB/s, and 45 to 140 MB/s between any two. The speed of such machines varies up to
twofold, and each figure is one run.

Unless a section says otherwise, each machine had 4 cores and 16 GB, and ran a broker and a node with a 4 GB heap. Kafka had three
replicas, of which two had to be in sync, and **kept its data in memory**. The store and its replicas had further machines. The copied rows
were [generated](../docs/store.md#generated-tables), so **no source disk was read**. They count as 200 bytes each, and went out as `arrow`.
"Lag" is the age of the latest commit that a `read_committed` consumer of `progress` had seen for a shard, at its highest in each second.

## Copy rate against machines

Each machine has two lanes and five connections. Tables have 6 or 8 lanes, `chunk_mb` is 8 and `added_lag_ms` 2000. There are no writes, and
the output is not checked. Rates are over seconds 60 to 100 from a cold start.

| machines | MB/s | each | against 3 machines | against the best | cores in use, each | MB/s received, each | lag: median shard, worst shard |
|---|---|---|---|---|---|---|---|
| 3 | 109 | 36 | 100% | 82% | 1.8 | 148 | 2.3, 3.2 s |
| 6 | 247 | 41 | 113% | 93% | 2.4 | 185 | 2.3, 4.6 s |
| 12 | 532 | 44 | 122% | 100% | 2.7 | 203 | 0.9, 3.7 s |
| 24 | 1,043 | 43 | 120% | 98% | 2.7 | 206 | 1.7, 4.4 s |
| 68 | 2,338 | 34 | 95% | 78% | 2.6 | 153 | 1.8, 5.7 s |

The last row's cores and network were sampled earlier, while its JVMs were still warming. Its worst lag reached 10 s. The run below
gave 37 MB/s for each of 58 machines, which is 83% of the best, with writes and half the allowance of lag.

What bounds a machine's rate is replication between the busiest pairs of brokers: see [the journal](scale.md#what-bounds-a-machine).

## One table against its lanes

On 21 machines, with `added_lag_ms` 2000 and chunks of 4 MB for each lane, up to 16 MB. Rates are over 15 s.

| lanes | 1 | 2 | 4 | 8 | 16 | 32 | 42 |
|---|---|---|---|---|---|---|---|
| MB/s | 57 | 217 | 155 | 316 | 595 | 799 | 872 |
| for each lane | 57 | 108 | 39 | 40 | 37 | 25 | 21 |

Lanes hold equal shares of each chunk, so all go at the pace of the slowest. One or two depend on the links that they happen to get. From 4 to 16 the
rate grows in step, and with 42 the one table takes all that these machines give. A first run with 16 lanes, on cold brokers, gave 485.

## Lag against rate

Two tables of ten lanes on ten machines, with no writes, over 25 s. The setting is added to the lag that the cluster has with no chunk queued.

| `copy.added_lag_ms` | MB/s | lag: median shard, worst shard, highest |
|---|---|---|
| 400, then the default | 282 | 0.9, 1.7, 2.3 s |
| 1000 | 364 | 1.2, 2.2, 2.7 s |
| 2000 | 385 | 1.5, 3.5, 4.5 s |

## Neighbours

A giant table normally has [shards of its own](../docs/cluster.md#balance). On the [test class path](../docs/contributing.md#running-a-class-by-hand),
`java dev.tidemark.testing.NeighbourBenchmark 8000000 30000 3` forces small tables into its shard. It ran on 16
cores of **one** machine with one broker and default settings. These are their lags in ms, over three runs.

| the giant is | its shard, p50 | its shard, p99 | another shard, p50 | another shard, p99 |
|---|---|---|---|---|
| taking 30,000 writes/s | 53 to 61 | 91 to 148 | 55 to 64 | 91 to 115 |
| copied at full speed | 385 to 544 | 708 to 901 | 54 to 77 | 134 to 189 |

## Two terabytes under load, with nodes killed

Fourteen giants of eight lanes, half of them keyless, held 10.5 billion rows beside 4,003 small tables, on 58 machines. The store had a primary of 8
cores and ten replicas, and the audit four machines of 8 cores. The small tables were live after 14 s, and the last giant after 1,241 s.
**The audit of 10.55 billion rows and 111 million changes was exact.**

| seconds | writes/s | what happened | MB/s | lag: median shard, worst shard, highest |
|---|---|---|---|---|
| 30 to 600 | 59,800 | No fault. Seconds 90 to 480 gave 2,138 MB/s. | 2,058 | 1.0, 2.3, 5.6 s |
| 600 to 650 | 52,200 | The store begins to fall short of the load's 60,000. | 1,985 | 0.9, 2.6, 5.4 s |
| 650 to 840 | 51,100 | The faults below | 1,746 | 1.0, 3.3, 21 s |
| 840 to 1,020 | 50,300 | The first giants are done. | 1,701 | 0.9, 2.8, 5.7 s |
| 1,020 to the copy's end | 47,700 | Fewer and fewer lanes are left. | 752 | 0.5, 2.3, 4.7 s |
| 1,250 to 1,915 | 62,400 | Following only. The load makes up for what it missed. | | 0.3, 0.4, 0.6 s |

The load asked for 60,000 writes/s throughout. The store's primary fell short of that from the eleventh minute until about four minutes after the copy.
Over the whole copy the mean rate was 1.69 GB/s, since the tables did not end together. **Lag passed the promised 5 s** in a few seconds without a fault; a
lower `added_lag_ms` leaves more room.

| fault | highest lag of any shard |
|---|---|
| The relay's node is killed | 4.8 s |
| The coordinator's node is killed | 4.9 s |
| Six more nodes are killed at once | 8.8 s |
| All eight start again, and take shards while their JVMs are cold | 9.4 s |
| A machine is destroyed, with its node and its broker | 21 s, and 17 s for one shard a minute later |

## Half an hour

The same run, as means for each five minutes. Nodes that were killed are left out. Sizes on disk are for all 116 shards and three replicas,
with a journal that was not compressed.

| minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 32 |
|---|---|---|---|---|---|---|---|
| A node's threads | 76 | 75 | 75 | 64 | 38 | 37 | 37 |
| Its resident memory, GB | 1.9 | 2.2 | 2.5 | 2.7 | 2.7 | 2.7 | 2.7 |
| Its live heap, MB (range over eight nodes) | not taken | not taken | not taken | 168 to 236 | 163 to 174 | 163 to 174 | 163 to 174 |
| Journal, GB | 17 | 18 | 18 | 17 | 18 | 17 | 17 |
| Staging, GB | 38 | 36 | 35 | 26 | 11 | 11 | 11 |
| Checkpoints, GB | 0.3 | 1.1 | 1.8 | 2.6 | 3.7 | 4.1 | 1.3 |
| Progress, GB | 0.5 | 1.7 | 2.9 | 4.0 | 3.2 | 1.8 | 2.1 |

Resident memory rose during the copy, as the old generation filled with garbage that a 4 GB heap had no need to collect. A forced collection after 17 minutes
left about 200 MB. Checkpoints and progress rise and fall because Kafka frees a whole segment at a time: over the last ten minutes they held a steady
10,000 and 3,700 records. A shard's state does not grow with the size of its tables either: see [the record of a million chunks](giant-shards.md).

## A thousand nodes

[Sizing](../docs/sizing.md#a-thousand-nodes) has the run of 0.4.0. These were started by `up` on twelve machines, with three brokers and the store on four more. There were 4,003
tables in the shared topic, as `json`, and 60,000 writes/s.

| nodes | 204 | 1,000 |
|---|---|---|
| An idle node's share of a core | 2.3% | 1.5% |
| Its threads, and its memory (PSS) | 17, 54 MiB | 17, 55 MiB |
| Decrees a second, which every node reads | 5 | 5 |
| Beats a second, which only the coordinator reads | 311 | 1,117 |
| Connections to the source, of 16 allowed | 14, while copying | 4, while following |
| Lag to a `read_committed` consumer: p50, p99, worst | not run | 99, 191, 326 ms |

Then 100 nodes were killed at once, among them the relay, the coordinator and at least four of the 16 mergers. The
worst lag of any shard was 2.5 s, and it was back at 0.4 s after 5 s. The audit of all 18 million
changes was exact.

## Faults on separate machines

Three nodes, three brokers and the source each had a 2-core virtual machine, at 2,000 writes/s, mostly
during a copy. The store's pipeline and PostgreSQL 15's ran side by side. Partitions drop packets, and a
power loss drops what was not synced and closes no connection. Figures are **the worst lag of any shard**, in
seconds, which was 1 to 2 s without a fault, as these machines were nearly full.

| fault | store | PostgreSQL |
|---|---|---|
| The relay's machine is cut off from the source for 8 s, both ways or either way | 2.8 to 3.7 (‡) | 3.3 to 4.2 (‡) |
| The coordinator's is | 2.0 to 2.3 | 2.2 to 2.7 |
| A node's machine is cut off from Kafka for 8 s, both ways or either way (†) | 1.6 to 2.3 | 1.8 to 2.2 |
| A node's machine dies; it returns with an empty disk | 1.9; 2.5 | 1.8; 2.3 |
| All brokers are killed for a minute, and take most of another to start | 103 | 99 |
| The source loses power, and is started 2 s later | 14 | 16 |
| A lone broker, on one core, loses power and is started 2 s later | 28 and 32 | not run |
| One node's clock jumps two hours ahead, another's two back, and both return (†) | 1.1 | 1.0 |

Every node was also a merger and a reader. The checker found the output exact after all of these, with no
gap and nothing read again. The times marked † are from a repeat that it did not judge. All are from builds up to
0.1.0, which had a slower test connection and fewer restart points; that bears on those marked ‡.

Another run had the store alone, on seven machines with 4 cores each, and a build no later than 0.2.0. `verify` found it exact, with no gap.

| fault | worst lag, s |
|---|---|
| The relay's machine is destroyed | 1.3 |
| A new machine takes its place, and three of eight shards | 1.0 |
| Each broker's machine in turn falls silent for 40 s; it returns | 15.1, 16.5 and 18.0; 0.7 at most |
| Every node's spill disk is full while a tie of 900,000 rows is copied | Not timed. Reads that had to spill failed, were logged and tried again. The table went live before the disks were freed, as a scan needs the disk only for a piece that outgrows its slot's memory. |

## The load beside the fault tests

The recovery times that the fault tests printed for 0.3.0 were taken at a load average of 30 to 100, on 16 of 32 cores. A quiet
machine is quicker: it gave the lower figures for full disks. At a load average of 95 to 135 the medians for
one node were up to 4.3 s, and the worst was 10.3 s.

## The load beside the store's benchmark

The [store's figures](store.md#speed-1) were taken at a load average of 15 to 19, and its 120,000 writes/s at one of 50.

## On disks and stock brokers

These are of 0.4.0, with generated rows as `arrow`, no writes, and machines of 4 cores. Rates are in MB/s of rows, while nearly all tables were being copied.

| build | machines | brokers | tables × lanes | rate | for each node | worst lag, s | checked |
|---|---|---|---|---|---|---|---|
| fab4e458 | 24, each with a node and a broker | stock | 6 × 8 | 500 | 21 | 3.5 | No |
| fab4e458 | the same | stock | 48 × 1 | 560 | 23 | 12.8 | No |
| fab4e458 | the same | tuned | 48 × 1 | 730 | 30 | 13.1 | No |
| 52cb872e | 24 nodes and 24 brokers | stock | 48 × 1 | 1,340 | 56 | 7.8 | Exact |
| 9f62ff46 | the same | stock | 48 × 1 | 1,170 | 49 | 8.5 | No |
| 9f62ff46 | the same | stock | 72 × 1 | 1,570 | 65 | 8.7 | Exact |

The first three runs led to the [choice of replicas](full-pipe.md#many-brokers). Its gain was not measured apart from that of the
added machines. A machine with both a node and a broker used three cores at 30 MB/s, of which the network's tunnel took one, so 55 MB/s was out of its reach.
With 48 tables, nodes and brokers used two to three cores each, and each table went at the pace of its slowest pair of brokers.

Every node that copies reads all shards' progress. With 48 shards that was a sixth of one node's CPU, and it is now polled less often (9f62ff46).
That did not show in the next run's rate, which was lower: by then some brokers' hosts were short of CPU.
