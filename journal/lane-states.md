# A lane's states, and who may empty it

## The problem, and how we knew

In 0.5.0, fourteen calls in four classes emptied or abandoned a lane: at DDL, a drop, a loss, a request, a revival. For an ordinary table a wrong guess costs a copy.
Under `on_drop = "keep"` the topic is the only copy, so each call needed an exception, and the setting reached a lane by three ways. `SavedLane` had 30 fields, 13 of them booleans,
which five classes assigned. Known issues 13, 15, 16, 18 and 26 were all of the form "rows were taken back, or left, before the facts were in".

## The invariant

A lane is emptied only by the source's logged `TRUNCATE`, by a start mark, or by a retire mark. `LaneOutput.empty(Cause)` is the one method, and `Cause` has those three.
DDL, gaps, losses, `resnapshot --fresh` and a reader's `OutputLost` only record a fact and freeze.

## The four machines

| machine | states | asks |
|---|---|---|
| `Work` | pending, copying, live, failed, retired | What is it doing? |
| `Events` | unseen, missing, vacant, joining, steady | Is every change an event? Its transition function also says when a gap is announced. |
| `Rows` | none, standing, outdated, owed, dropped, dropped in doubt | What did the source do to the emitted rows? |
| `Count` | exact, recalled, unreadable, given up, lost | Can it go on from its seq and digest? |

The review proposed three, with "owes deletes" as one of the rows' states. That fails on issue 26: rows are owed, their read-back fails, and the table is then excluded.
"Owed" and "unreadable" must both be remembered, and either can come without the other. So what the source did and what Kafka did are apart.

A lane also has two captures: the table that it follows, and that of its topic's records. That one idea replaced `next`, `unstarted` and `inherited`, and gave the swap its events:
a table that takes a name is followed at once, whatever the topic still holds.

`LaneTransitionsTest` finds all reachable kinds of state by breadth-first search, and gives each 26 entries, in four configurations. After each it checks who emptied, that damaged and stopped
lanes are silent, that a missed change has a gap, that the state survives its checkpoint, and that one command makes it live.

## Decisions

| question | options | why |
|---|---|---|
| Who decides on a drop? | The lane by its last start; the relay by its config; **the coordinator, afterwards** | Only it knows the present config, the latest parents and whether the relation lives on. The truncate comes about a second later. |
| A kept table is copied again (18) | Truncate at the start; stage every table; **stage only kept tables** | The old rows go at `Mark.Scanned`, or at a tiny table's one chunk. A copy with a stored scan goes on after a drop, as folds read no table and the window has every change. |
| The same in `debezium` | Stop the table; a repair across shapes; **a retraction beside the waiting copy** | Stopping breaks "any DDL heals". The retraction has its own generation, so a late mark of it cannot count for the copy. The planner keeps the runs, and folds only when every lane has finished deleting. |
| A kept `debezium` name is taken in a gap (13) | Guess a drop (0.5.0); guess a swap; **stop and ask** | The catalog is the same either way. Formats with a truncate need not ask, as a namesake always begins with one. |
| Old records have expired (W3) | Leave the rows (0.5.0); always a truncate event; **deletes first, the event only if they fail** | Debezium's JDBC sink skips the event by default, `ExtractNewRecordState` drops it and Flink throws (read in their sources, not run). Deletes work in all three. |
| `--fresh` with expired records | Delete what the topic shows; **also check that it reaches back to `first_seq`** | A row that is deleted during the copy, and whose record has expired, would stay in the sink for good. |
| `--fresh` of a keyless `debezium` table | Leave the rows and set `fresh_seq` (0.5.0); **delete them by their count** | No stock sink reads `fresh_seq`, so each doubled its rows. It also removed the special case for a fresh copy beside a drop. |
| A lost chunk that was sent and aborted | Rebuild it from the aborted records (0.5.0); **fail the table** | It takes two faults, and was the merger's last read of its own output. |

## What the simulator found, and wrong guesses

- I took any base above a damaged lane's seq for safe. It is not (1 seed in 3,000): a merger obeyed `FreshCopy`, sent early records at the base and aborted, and its successor found a hole and obeyed the same mark
  with other events. The mark now says at which generation its writer saw each lane failed, and a lane that was damaged later ignores it.
- A first copy that went on after its drop was reported as `copying`, which promises that its rows are in the source (3 seeds in 5,000). It is now `repairing`.
- A kept lane that retired with a base pending had given up its count, but claimed to be whole (1 in 5,000). It now has the `error`.
- I had a kept `json` table repaired against its namesake when the drop lay in a gap. The rows end right, but a warehouse that skips truncates would lose its history.
- A plain `resnapshot` was at first the answer "delete the old rows". With `keep` in every seed, one that was meant for something else gave that answer (1 in 2,500). Both answers now have an option.
- Making the truncate wait for the start would have turned every rewrite into a repair, at twice the records. `Rows.OUTDATED` remembers that a truncate is cheaper.

## Speed

One live lane with muted output, five inserts to a transaction, the best of 8 rounds of 10 million rows, on an idle machine, old and new in turn:
78.0, 81.1 and 83.4 ns a row before, and 61.3, 62.6 and 67.2 after. The likely cause is that a row now looks its lanes up once and not twice; that was not measured by itself.

## What remains

- The coordinator goes by the parents that it last listed. A table that is attached and dropped between two lists, as while no node runs, takes its own `on_drop` and not that parent's.
- 17 and 19: a drop destroys unread rows, and a gap hides a truncate. Both end with an `error`.
- A kept table whose scan is lost from Kafka after its drop, or whose rows are too large for a scan and whose reader dies after the drop, ends as 17 does.
- After a loss in Kafka, a sink may hold keys of the lost records, and a keyless table's rows are not deleted at all. Only `fresh_seq` tells a sink of those.

## Details, as built

### Generations, repairs and states

A lane's state is four small machines, each with one transition function. `Work` has the states above, and `Events` says whether every change is an event.
`Rows` says what the source has done to the emitted rows, and `Count` whether the lane can go on from its `seq`.

## Windows in a package of their own, and the three questions of a format

`merge.merger` had 50 classes, of which 13 served only a chunk's window. Those are now `merge.window`, which knows nothing of a lane's life cycle.
A third package for the lane was weighed and not made. `Merger` and the lane's classes share `LaneState`'s fields, which would all have become public.

`hasTruncate()` stood for three questions. Callers that ask whether a sink goes by key now call `hasKeyedSinks()`, and those that ask about counts `hasCounts()`.
The read-back and `verify` still name `DebeziumCodec` for its keys, as no other format has a key that a sink goes by.

Seeds 0 to 1,499 gave the same counts before and after.
