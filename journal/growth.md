# A pipeline grows while it runs

## The problem, and how we knew

`shards` and `partitions` were fixed at the first start, so a database that outgrew them needed a new pipeline and a copy of every table.
The edit reaches the nodes one by one, so for a while any role can be on a node with either config, or on one that has not yet heard of the change.

## More shards

A config only asks. The catalog's binding has three counts, and every role goes by those. A coordinator of either config finishes what another began.

| step of `Growth` | what it waits for | why |
|---|---|---|
| 1. Record the present count, and then add partitions to the topics | | Until then the count is that of the partitions of `_checkpoints`, which gets its new ones last. |
| 2. Raise `journaled` | | The relay starts over, and feeds the new shards. It compares the source only with the heads of the others. |
| 3. Commit empty checkpoints at a heartbeat mark, and raise `merged` | A batch in each new partition of the journal | A tail ends all earlier ones, and a relay reads the binding after it has opened its own. So every relay that meets that mark feeds all shards. |
| 4. Raise `placed` | Every shard's report has the new `shard_count` | A consumer that has reports up to a position then knows of every shard that can have a lane there. |

Each step is a revision of the binding, so it fails after a halt, a failover or another coordinator's step. A shard is fenced before the binding is confirmed
and its checkpoint written, so a late coordinator cannot empty one that is at work. A new epoch blanks every partition that there is, which completes a growth.
Tables stay where they are. The new shards take new tables, and the new lanes of those that get more partitions.

| option | why not |
|---|---|
| The relay adds shards when it meets a mark | A gap or a failover can take the mark away, and a relay that starts above it needs the catalog all the same. |
| A new shard begins at its first batch, as at a first start | That is safe only because an epoch is replaced if the source restarts before it has begun. A checkpoint in mid-epoch is what `new-epoch` does for one shard. |
| Two counts | Consumers would have to be told before the shards can report, so a growth that is stuck would hold up their cuts. |
| Spread the present tables over the new shards | Each would be copied again. |

## More partitions

It is a move: the old lanes end, the new ones take the events in `early`, and the table is copied. The coordinator waits until the config's shards are there.

- In `json` and `arrow` the table **keeps its topic**, which gets more partitions. To a consumer it is a truncate and a copy. The old lanes keep their shards, so no partition gets a second writer.
- In `debezium` a key's delete in one partition and its return in another would reach a sink in any order. Under `on_drop = "keep"` the truncate could take the only copy of the rows.
  Such a table **needs another `topic`** in the same edit, and the old one stays as it is. A name of our own choice would leave its consumers reading a silent topic.

A coordinator with the old config used to fail a table whose lanes differed from it, which is a gap. It now starts the table as it is placed. Only a node's start refuses a lower number.

## What the simulator found

One seed in seven raises `shards` in the storm, and a third of the runs with partition trees do, most of them with `partitions` too. `GrowthIT` passed before any of these was fixed.

| finding | answer |
|---|---|
| A relay whose config was ahead of the shards passed over a new table, which got a gap. | The table gets the lanes that there are, and the rest later. A family's new topic would keep that layout, so it needs `shards` raised in an edit of its own. |
| A step that kept failing kept the coordinator from its tables. | It chooses its offsets anew, and waits 12 s. |
| A pending leaf waited for its family, which waited for its move. | A table that changes topic moves in any state. |
| A leaf that was widened and then detached got a suffix on its former topic. | It returns with that topic's lanes, and is widened there. |
| A leaf that was detached just as it left its topic asked whether its rows stay. | It asks only if rows are kept. |

## What it costs

The relay starts over twice. In three runs on a busy machine, 11 tables went from 2 to 6 shards and partitions under 2,000 writes/s, and `verify` found them exact.
A consumer of all tables saw no gap. Its longest wait for a cut, through the restarts and the new copies, was 0.7 s with 0.4 million rows, 2.8 s with 0.7 million, and 15 s with 1.3 million in `json`.
I did not find out how much of that was the consumer's own backlog.

The new shards were at first opened one after another, twice. Among 48 brokers, a new pipeline then took 191 s to reach 64 shards, with no table started. They are now opened 16 at a time.

## Not done

- A `debezium` table in a shared topic that is created before the config's shards are there keeps fewer lanes than the config asks for. Nodes then ask for another topic when they start.
- The simulator gives no more partitions to a table under `on_drop = "keep"`, and only its refusal is tested.
- Seed 21806 failed at f1b899e0. After a new epoch in mid-move, the old and the new lane of a table that was being retired each wrote a truncate to one partition, the new one first.
  The oracle names a lane without its placement, and takes the second for a resend. No row is wrong, as a new lane gets no start while an old one is reported, so none lies between the two. `PassingMovesTest` scripts it.
