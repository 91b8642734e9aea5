# Runs of 0.6.0 at full scale

## The questions

1. **Does anything grow in two hours at 60,000 writes/s over 4,000 tables?** Heaps, spill folders and internal topics must stay level, with a retention, steady table sizes
   and daily maintenance sped up. PostgreSQL needs about 8 cores for this rate, and three stock brokers with 4,000 topics need 24 by [Sizing](../docs/sizing.md). With three nodes and
   the writers that is 48 cores on eight machines, which one machine of 32 cannot give.
2. **Does a power loss of all brokers, or of the source, in mid-copy end exact or in a stop?** Killing a process keeps the page cache, so only machines that lose their
   unsynced writes can tell. It takes three brokers, a source, a machine for nodes and one for the checker.
3. **Is the output exact when 100 of 1,000 small nodes are killed at once during the copy?** They take about 70 GB and 20 cores when idle, beside the brokers and the source.
4. **Does the copy reach 2.1 GB/s over 400 GB from the store, and 600 MB/s from PostgreSQL with standbys?** One machine cannot show what replication over a network allows.
   A fifth of the size comes first, on 10 nodes and 12 brokers, to see what binds. The whole takes about 60 brokers for their disks alone.

All machines were virtual, with AMD EPYC cores and 4 GB for each, joined by tunnels that use those cores. Their hosts were shared: at times 25 to 40% of a machine's CPU was stolen.
The speed of such machines varies up to twofold, and each figure is one run.

## Power losses

PostgreSQL 18 had 107 tables with 3.7 million rows, the hard cases among them, and took 5,000 writes/s. Three stock brokers had a machine each. Three nodes, with
`max_read_mb_s = 16` in all runs but the first, stayed up. A power loss kills the programs, closes no connection, and drops what they had not synced.

Each run was judged by `verify`, by a new consumer, and by **a `read_committed` consumer that ran throughout**. Both consumers check `seq` and `pos`, and compare a sum of each table's rows with the
source. The running one also checks that a `seq` which comes again has the same value.

### All brokers

Left alone, the brokers lost everything since the pipeline began, which is the easy case. A real kernel writes some files back before others. So the later runs synced the whole disk in mid-copy, then
kept syncing only some logs, and cut the power 3 to 10 s later.

| build | logs that were kept synced | what Tidemark did | after the command that it named |
|---|---|---|---|
| 163ee8ba | None, and no first sync | Stopped, as the catalog was lost | Exact |
| 163ee8ba | None | All shards stopped, as the journal's end was lost | Exact |
| 163ee8ba | Journal and catalog | Five shards stopped, and four other tables failed | **One table wrong** in the running consumer: 12,251 `seq`s came again with other values |
| 163ee8ba | The same | Three tables failed | **Nine tables wrong**, and 354,622 such `seq`s |
| 697232e8 | The same | 19 tables failed | Exact |
| 697232e8 | The same. Tables had up to four lanes, the copy had just ended, and the source lost power a second later. | Four tables failed | Exact |
| 697232e8 | All but the tables' topics and `early` | Four shards stopped. After `new-epoch`, 29 tables still needed `resnapshot --fresh`. | Exact |
| 697232e8 | Journal, catalog, staged chunks, and half of the tables' topics | All shards stopped, as checkpoints were older than output | Exact |
| 697232e8 | Journal, catalog and staged chunks | Went on, and wrote the lost records again | Exact, with no command |

**The bug.** A shard kept its journal, but lost its last checkpoints, their committed output and the staged chunk. Its merger began again from the older checkpoint, found no later record in the topic, and took that as
proof that none had been emitted. So it left the chunk out, to be read again, and gave its `seq`s to other records. But a lost chunk is itself evidence that Kafka has lost acknowledged data, and then an empty topic proves nothing.
Since 697232e8 any lost chunk fails its table. `verify` and the new consumer called both wrong runs exact: only a consumer that had read the lost records could tell.

Only `json` was tried, and the nodes never lost power with the brokers.

### The source

| build | run | result |
|---|---|---|
| 163ee8ba | Started again after 2 s | Exact. The checker found it so at every position too. |
| 163ee8ba | `synchronous_commit = off`, as in the runs below; down for three minutes | Exact |
| 163ee8ba | Up to four lanes, and just after a checkpoint | Exact |
| 697232e8 | Up to four lanes | Exact |

None needed a command, or had a gap. **The checker gave no verdict in the last three.** Twice its own connection never noticed the loss. With `socketTimeout` set,
it took the driver's "inactive copy operation", which has the state 55000, for a lost slot.
