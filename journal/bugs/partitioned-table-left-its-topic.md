# A table that was made partitioned left its topic, and nothing failed

**Found by** an outside tester of clients and connectors.

**Seen.** Under `topic = "{name}.{root}"`, `orders` was rebuilt as a partitioned table. Its topic got a delete for each row, and the partitions went to one with a suffix. A sink ended with none of 201 rows, and `status --wait-live` exited 0.

**Cause.** The topic was made for one table, and the partitions want it shared. The catalog gives the later table a suffix, as it does for names that Kafka confuses. The reverse change had the same effect.

**Fix, in part.** Such a table fails until the config names the topic that it got, and `status` says which. One that an earlier release has started there goes on, and so do its later siblings.

**Open.** The table does not keep its topic, so the sink is still emptied. Two ways were worked through, and neither was built.

- Sharing the topic from then on. A lane's Kafka partition is its number in a topic of its own, and its shard in a shared one. So the old table's deletes and the new rows would be in different partitions, and a sink could still lose rows.
  The topic may also be compacted, and its consumers may rightly take each `seq` and `truncate` for that of one table.
- Making every `{root}` topic shared from the start. That breaks what 0.4.0 documents for plain tables, and helps none that exists.

**Cost.** The new table stands still until an operator acts.

**Tests.** `TakenTopicsTest`, and for what is open `OpenBugsOfOutputIT.aTableThatBecomesPartitionedKeepsItsTopic`.
