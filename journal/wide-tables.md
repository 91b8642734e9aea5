# What a wide table costs

## The problem, and how we knew

Large tables now get 8 or more lanes by default. Each lane needed a shard of its own, and each of those shards got every change of the table.
With 8 lanes a node drained 52,000 changes a second, which is less than the main job writes.

## Several lanes in a shard

A lane is known in its shard by its placement and its **rank**, the number of lower lanes that the shard has. Every stored lane has rank 0, so nothing is converted.
In a table's own topic the partition is the lane, so the list of partitions that [the record](table-record.md) had foreseen was not needed. A shared topic still has one lane in a shard, as parking and read-back go by table and partition.

A planner's tasks go by the table's name, so a shard's lanes delete their rows in turn, and before the copy that waits for them. A half of a change is hashed once for all lanes, and their parts of a chunk are one record.

## A change goes only to its own shards

| how a relay could know the lanes | why not |
|---|---|
| From the start mark | A lane may have ignored it as stale, and a new relay has seen none. |
| From the catalog and the present shape | A lane's function is that of the start that it obeyed, which may be older. |
| Guess, and let the merger check | A wrong guess would be a gap. |
| **From the lanes' reports (chosen)** | A shard gets every change until it has reported the last start or DDL, and the relay's own beginning. |

A report's `intake` has the relation, the layout and the cells that pick the lane. It is proof for that shard alone, so one that is down costs only its own copies.
A change in another layout, or one that is too large, goes to all. A merger passes over a change that is not its lane's before anything else looks at it, so a superset has no effect.
Invalid UTF-8 therefore fails only the row's lanes, as it did in a chunk, and `changes` counts a change once, or twice if it passes between shards.

I had overlooked that a merger compares two runs of the source by the last transaction that gave it an entry. So a shard gets each transaction that it was spared, empty, which takes about 20 bytes.
At first only a batch's last one was written. But a former relay's batch can land after a restart of the source, and is then compared where the new relay's has ended, which can be anywhere in it. `DealsTest` showed a gap that was none.
To pass over the former run's batches instead is unsafe, as runs have no order: a shard that has met a late one would pass over the present one for good. The numbers below are from before this change.

The simulator did not catch a relay that kept its routes after DDL in 1,000 seeds, as few dropped a wide table's key. A third of the seeds now do if they have one, and 3 of 600 catch it.

A shard that has no row of a commit now hears of its position within 200 ms, as idle shards always did, and not at once. A cut of a seldom written wide table can be that much later.

## Numbers

On 32 idle cores, from the store to one broker with `flush=none`, at 4e4d52ee. The four jobs ran side by side on cores of their own, in turns with the other column. All that ended were exact.
The missing runs met my time limit while their output was being checked.

| `bench drain partitions=8`, 5 cores | to all shards | to its own |
|---|---|---|
| Thousand changes a second | 50, 52, 67 | 118, 122, 136 |
| The node's µs for each | 55, 53, 41 | 27, 27, 22 |
| The broker's CPU seconds | 15, 15, 11 | 5.3, 4.5, 4.8 |

| `bench copy node_cores=1`, thousand rows a second | eight tables of one lane | one table, 8 lanes by hash |
|---|---|---|
| 1 node, 3 million rows | 110, 117 | 138, 122, 125 |
| 4 nodes, 8 million | 385, 416 | 413, 403 |
| 8 nodes, 12 million | 702 | 629 |

Eight equal tables are the best case of lanes by range. They gain at most a tenth, in one run, so **the hash stays**.

Four and eight nodes copy 3.3 and 5.0 times as fast as one, but their tables are larger, and every node spends its first seconds compiling. After the first quarter the rates are 167, 520 and 885, or 3.1 and 5.3 times.
One node would copy the larger tables at about 150, which makes it 2.8 and 4.2 times from a cold start. That is computed and not run.

## Many shards cost more than many lanes

On an overloaded machine, two nodes spent 8.5 µs on a row with 8 lanes in 8 shards, and 40 µs with 64 in 32, which took 212 s. These are single runs under different loads.
The profile had journal polls and commits, and marks were 2% of it. So high marks keep their placement and all parts: to cut them for each shard would move that work to the one relay.

Two changes follow from that run, and neither has been timed by itself. A table spreads over its share of the shards, or 8 if that is more, and its further lanes go into those.
And its least allowance of chunks grows with its shards, since each round waits for the slowest of them.

The first change had a bug. A shared topic has one lane in a shard, so `partitions = 16` gave a small table 8 there, which a node takes for a request to widen it. Such a table now gets further shards (`PlacementsTest`).
