# From a node's start to its first rows

It follows [first-start.md](first-start.md). [Publishing beside writers](publishing-beside-writers.md) has what comes after.

## The problem, and how we knew

On 32 nodes and 48 brokers, 620227fa sent its first row of 400 GB after 96 s, where the whole copy may take 190. On one machine of 32 cores, the main trial sent its first after 21 s.
In both we sampled the stacks of the coordinator's and the relay's threads, second by second. Hardly any of that time was computing.

| where | seconds | cause |
|---|---|---|
| 80 machines | 42 | The pipeline began with 8 shards, and [grew](growth.md) to 64. |
| | 44 | Before its first table is placed, the catalog is compared with four topics of each shard, in turn. |
| | most of both | To [confirm one partition's leader](confirming-leaders.md), a client asked every replica of the whole topic, one after another. That is 48 round trips. It was also three quarters of each takeover. |
| One machine | 8 | Each of three calls to set the source up looked whether any table or index was a working copy, at 2.5 s a call. |
| | 5 | The JVM's start, and the pipeline's own topics |
| A round trip of 40 ms, 16 shards on one node | 12 | Each role read the catalog for itself, under one lock. A read is five round trips. |

A wrong guess: the 44 s looked like the making of 4,000 topics before the giants' starts. The 25 largest tables already went first.

## What changed

**Leaders.** Only the replicas of the partitions in question are asked, and all at once. The argument for believing them was always about one partition. A view that lacks the partition still has all of the topic's replicas asked, and one that lacks the topic all brokers.

**The shards are chosen before the topics are made.**

| option | verdict |
|---|---|
| Each node lists the source | A thousand would pass the limit on connections. |
| The coordinator adds partitions before the first relay binds the source | Mergers that have started report the old count for up to a second, and consumers go by that count. It would need a further step in the protocol. |
| **The node that creates the first topic asks the source, and the others wait for its choice (chosen)** | Kafka lets only one create it, so that is an election. What follows is the same as with `shards` in the config. |

If that node dies or cannot ask, the others begin with 8 after 15 s, and the pipeline grows as before. So does one whose topics `up` has made.
The coordinator records the chosen count in the catalog, as the config cannot stand in for it if the topics that tell it are lost.

**The comparison** reads eight shards at a time.

**Working copies.** Only tables are looked at, and only those whose name has another's name or id in it. That took a call from 2.4 s to 0.15 s for 4,000 tables.

**The catalog.** A catch-up that began after a thread had asked serves that thread too. A failed one serves nobody, and any write voids the last.

## What each gained

Each figure is one run. The hosts of the 80 machines were busier in the second.

| change | where | before | after |
|---|---|---|---|
| Leaders, the choice of shards and the comparison, which were not timed apart | 80 machines, first rows | 96 s | 24 s |
| The same | 10 nodes and 12 brokers, first rows | | 11 s, and 23 s beside a saturated broker |
| Working copies | The trial, until the first tables had started | 17 s | 14, 10 and 12 s |
| Shared reads of the catalog | 40 ms and 16 shards, from the coordinator's start to its first look at the tables | about 11 s | about 4 s |
| | The same, until the relay ran | about 11 s | about 8 s |
| | The same run, until the table was placed | 40 s | **43 s: no gain.** Why it was placed so late was not traced. |

In the run of 24 s, the coordinator waited about 7 s for the catalog's lock. The shared reads came after it.

## What stands in the way

- The first 5 s are the JVM, Kafka's client and the making of topics, which come one after another.
- A look at the tables reads the catalog seven times, and the first start of a table some twenty times more. A read could take two round trips where nothing has changed, if its four questions went out together. That was not built.
- The relay reads each shard's last batch in turn, which took 1 s for 64.
