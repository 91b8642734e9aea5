# The outside check of wide tables

A tester who wrote none of the code repeated [the check of 0.6.0](outside-check-0.6.0.md), with its promises, rig and judge: 3 nodes, 3 brokers, three consumers, and a second slot as the truth.
The machine's load was 35 to 180 on 32 cores. These promises are new:

| promise | how it is checked |
|---|---|
| A large table gets several partitions unasked. | With no `shards`, and no `partitions` for them, two keyed tables got 8 and 2 lanes, and a keyless one 3. They have 0.3 to 1.2 GB of nearly empty pages, and 17,000 to 30,000 rows, so that the judge can hold every row. |
| A table keeps one order. | Each commit's events, from all lanes and `early`, are sorted by `number` and must be the log's own sequence. No two lanes share an event's number, and none falls within a lane. The judge caught a planted order of one lane after another. |
| A key stays in one partition. | Each `debezium` topic is replayed by offset and key. |
| Growth loses no event. | 3 shards become 5, and 7 partitions 11, by restarts in turn. Any gap fails. |

One more writer makes commits that pass between lanes many times, most often in the tables that are being copied.

## The runs

"Sized" has the large tables, and kills a node in their first copy. "Lanes" has small ones with more lanes than shards, tiny chunks, and changes of columns and keys inside writing transactions.

| commit | rig and seed | faults | migrations | records | commits across lanes | result |
|---|---|---|---|---|---|---|
| d577adda | Sized 9101 | 8 | 11 | 106,813 | 4,631 | Held |
| d577adda | Lanes 9102, with growth | 6 | 8 | 80,465 | 11,486 | Held. It exited 1, as a query of the rig's met the source's crash. |
| a6005340 | Sized 9201 | 7 | 10 | | | **A table failed:** find 3. The run timed out, and was not judged. |
| a6005340 | Lanes 9202, with growth | 6 | 15 | 99,908 | | Held |
| a6005340 | Lanes 9301, with 3 lanes, partition trees, refused records and a restore | 5 | 25 | 111,395 | 11,820 | Held |
| 201e9aec | Sized 9201 again | 7 | 11 | 133,828 | | Held. Find 3 is a race, and is not fixed. |
| 201e9aec | Lanes 9202 again | 6 | 16 | 95,855 | | Held |

Away from faults, lag was at most 3.5 s. An upgrade from 0.5.0 in `debezium`, with 33 of 43 tables in mid-copy, was exact and started none again.
Sized tables in `json`, `debezium` and compacted topics kept their lanes through a drop and a namesake, and through a lost catalog.

## Finds

1. **A failover that undid the making of a kept table left its rows.** [Fixed](undone-tables.md) in dfeb9b87.
2. **With `_catalog` and `progress` both deleted, a `debezium` table kept stale keys,** if it had a last report from an earlier epoch. The rebuilt catalog took it for buried, so it got no debt, and its rows passed for a dropped table's.
   Since 177213de, `new-epoch` brings back a table whose latest record in `schemas` is no retirement. *A wrong guess:* that a table with no placement left would come back with one lane in a topic of three. It fails, as its topic counts as another's.
3. **One killed broker failed a table.** This is open.

### A torn transaction

The brokers' log files show it. Times are seconds of one minute.

| time | what happened |
|---|---|
| 23.3 | A shard has written to five partitions, and asks to commit. Broker 0, its coordinator, is killed. The replicated state stays `Ongoing`. |
| 31.5 to 32.3 | Broker 0 is starting. Three partitions, `_checkpoints` among them, get **commit** markers with its old coordinator epoch. No node logged that it wrote one. |
| 32.8 | The next coordinator is asked to fence, and **aborts**. That takes the records in the other two: a table's topic, and `early`. |
| 33.9 | The takeover finds both short of the checkpoint, and fails the table. |

We infer that broker 0 had `PrepareCommit` on its own disk alone, and acted on it while old metadata still named it the leader. We did not confirm that in Kafka's source, or make it happen again.
To heal it, an owner would have to go on from the checkpoint before, and send each partition only what it lacks.
Another lead: the aborted records are still there, just below the saved offset and under an abort marker, so a successor could write those very records again.

## Tests that were changed

Every change to an existing test from 932cd4ad to 201e9aec was read. Most add cases or follow a constructor. These allow more than before:

| test | what it now allows | verdict |
|---|---|---|
| `Stops`, f6c05681 | Any halt of an unbegun epoch whose base the source lacks | Too wide: it copied the product's own condition, and asked for no restore and no reason. It now asks for both. |
| `FamilyOracle.settled` | It ignores every topic that the config gave up. | This check no longer looks at what such a topic ends with, though the manual says that it stays as it is. |
| `OverlapIT`, now `WritesIT` | No batch overtakes another at a real broker. | The mechanism went. The new test loses a leader with batches in flight. |
| `BrakeTest` | The copy is at full speed 7 s after tables start, not within a minute. | Intended, and the bounds are tighter. |
| The checker | A shard reports no commit twice before its first. | A new test shows that it still fails after one. |
| `BenchIT` | Its roofline no longer has a random key. | It covers less. |
| `TableReconcilerTest`, `TopicLimitsIT`, `ConfigTest` | More shards and partitions | Intended. Lowering is still refused. |

## Not tried

Tables that are large by their rows, several lanes in a shard by size alone, over 8 shards, `arrow`, a retention, the client library, and a cleaner that really compacts.
