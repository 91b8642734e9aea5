# An events topic for each table

## The problem

A consumer of events had to join two topics. In a trial, a table's own topic lacked 34% of its events during the first copy, as those were in `early`.
That topic is always `json`, mixes all tables under one ACL, and has no order with the table's topic but by a header. In a keyless table with four lanes,
774 of 1,000 updates came as a delete and an insert. Gaps showed only in `progress`.

## The design

**A table's first lane writes every change of the table to the events topic, in place of all its lanes' early records.** It counts them with `early_seq`.

That counter already survives everything that a `seq` must: checkpoints, tombstones, moves, lost histories and parked reports. The events topic is one more
destination of the shard, so delivery, parking and the search for holes need nothing new. The gates work in the relay, before the journal.

The topic and its format are an `EventsTopic` in the capture, so they arrive in a mark. The catalog reserves its name first, beside those of the tables' topics.

## Invariants

1. **While the first lane follows its table, each logged change and truncate is one record.** It is written before the lane looks at coverage, so no state of a copy matters.
2. **A change with no record lies in a gap record.** The lane owes one when it stops following, and whenever it announces a gap. It pays before its next event, or at the commit.
   What it owes is in the checkpoint.
3. **A table's events have one writer and one partition.** So their order is the log's, for every key and for rows with none.
4. **The records are a function of the journal,** and of the holes that a takeover has recorded with its commit.
5. **`seq` rises by 1, except at a gap record or under a new `placement`.** A fresh copy does not make it jump, but [a loss in the table's own topic](bugs/lost-topic-reused-event-seqs.md) does.
6. **The table's own records are the same with and without it.** A start that changes only the events topic ends no generation.
7. **A lane with an events topic writes nothing to `early`.**
8. **An events topic is never a table's own topic,** and only tables that the config gives one name share it.

## Options

None was timed, as they differ in what they can promise.

| option | why not |
|---|---|
| Uncounted early records in the table's own topic | Flink's `debezium-json` would add them up, and repairs and `verify` would have to pass over them. |
| A partition for each lane, with an update in the lane of its new row | A keyless row's updates hop between partitions, so they have no order. A truncate would come once in each, and a sink that applies it late would lose rows. |
| A second placement for the table, with lanes of its own | Everything that goes by a table's name would have to tell the two apart: tombstones, moves, debts and reports. |
| A counter of its own | Tombstones, debts, bases and parked reports would each need a third number. |
| The topic in the placement | Turning events on would be a move, which empties the table's topic and copies it again. |
| The name from the config alone | Kafka confuses `orders.events` with the topic of a table `orders_events`. |

The price of one partition is that one shard encodes all of a table's events. One relay reads them all anyway.

## What it changed in the lane

- A lane whose own topic has lost records used to stop following, so that a gap would be announced. With an events topic nothing is lost, so it goes on.
- The first version let a lane notice that a start changed only its events. The simulator sent that start twice, from two coordinators, and the second repaired the table. The mark now says so itself.
- A repair took an unchanged `early_seq` to mean that no row had changed. Only the first lane of such a table counts, and gap records count too, so the copy now notes a change itself.
- A lane that had no table let go of the gap that it owed, so a namesake's topic began without it. One seed in about a thousand found that. It now keeps the gap until it has a table, or is forgotten.
- A takeover tells the merger of a hole while the output is still muted. A gap record that was written at once would have been counted and dropped, which is why it is owed.
  Its `seq` jumps, as aborted records may bear the next few.

## `copy = false`

A lane that has heard of a new table and awaits its start already follows it, and has no topic of its own. `Work.Streaming` is that state with no start to wait for.
Any doubt makes it `pending` as usual, and the next start makes it stream again, with no gap.

9. **A streaming lane has never been started in its own topic, and owes nothing there.** One that has ignores such a start, and the coordinator then starts all of the table's lanes with a copy. `check` and a node refuse that config.
10. **It is not admitted,** so it owes no rows after a lost history, and no rule about a topic's keys concerns it. Its first lane's debt is a gap record, in case the table is dropped before its next start. Seed 1551 found that missing.
11. **A late start's gap stays open until the barrier,** as in a copy.

| option | why not |
|---|---|
| A copy that begins fully covered, with changes in the table's own topic | Its records would not add up to any table, so digests, repairs and `verify` would each need a partial state. |
| Let a copied table stop copying | Its rows would either go stale in a topic that claims to mirror the source, or be deleted from every sink for one line of config. |
| Adopt Debezium's slot | Its log lacks the triggers' messages, and a publication cannot decode what was logged before it. So the handover overlaps instead. |

## A gap in `debezium`

It is a record with only headers. The guess was that stock sinks skip it as a tombstone. Debezium's JDBC sink does not: it stops, as the key is null.
No record was found that both it and Flink would skip, so the handover uses Kafka Connect's own filter on a header.

## Sweeps

About 1,850 seeds with events from 0 to 6,000 were run while this was built, and 924 from 6,000 to 9,000. Of the 1,232 below 3,200, only seed 1551 failed in the last sweep.
After its fix, the 246 of those with `copy = false` passed, as did all seeds below 500. That fix has not been run on a real Kafka with a dropped table.
The cost to tables without events has not been timed.
