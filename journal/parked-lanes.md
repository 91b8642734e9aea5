# A refused record waits in Kafka

The second half of invariant S of [record-dont-infer.md](record-dont-infer.md): no lane's topic can hold up its shard. Its one place is `Parking`.

## The problem, and how we knew

A shard has one position in the journal. When one topic refused a record, 0.5.0 ended the run, carried the refusal in the node's memory to the next run, and had the merger fail the table before it got that far.
The table lost every event from there on though the journal had them, and needed a `truncate` (known issue 40). A denied topic first stopped the whole shard for 30 s. It was also one of the merger's two reasons to read a clock.

## Options

| option | why not |
|---|---|
| Keep the journal, and give the lane a position of its own | The journal of the whole shard grows for one table, chunks must stay staged, and a second merger has to catch up with the first. |
| The merger parks the lane's changes (the review's sketch) | What Kafka answered becomes an input of the merge, and every lane state gets a parked twin. |
| Park whole partitions below the merger | The least code, but with `topics = "shared"` one large row stops all of a shard's tables. |
| End the run at a refusal, and park from the next takeover on | Each try of a topic that still refuses would cost a takeover, so refusals have to be survived inside a transaction anyway. |
| **Park encoded records by table and partition, below the merger (chosen)** | |

## The mechanism

The merger knows nothing of it, and its output stays a function of the journal.

- A *track* is one table's records in one partition. Its first refused record, and all after it, go to the shard's partition of `_parked`, in the transaction that would have delivered them. They are cut into pieces, as `_parked` may have the same limit.
- A commit saves each track's *backlog*: two offsets, its bytes and the reason. Each transaction begins by sending what it can of the backlogs, so a record moves in the transaction that moves the backlog on. A track that is refused rests for a second, or longer for a record of over 16 MiB.
- A refused batch has taken sequence numbers that the broker never saw, so they are used again. That is right only if no copy of the batch can have been stored. If an earlier try got no answer, the run ends, and the next meets the refusal afresh.
- A report is written after its output, and corrected. A lane with a backlog is `failed`, with the `seq` and `digest` of its last report from before, and that report's position as `events_to`.
  Showing the merger's figures would have been less code. But the coordinator decides by `digest` whether a departed leaf still has rows, and a consumer waits for `seq`. Nothing needs saving for this, as the last report is in `progress`.
- A shard's planner leaves a parked table out. Otherwise a denial of ten seconds in a fast copy would park gigabytes.

## No bound, and giving up

The first version stopped a lane at 1 GiB with a mark from the coordinator, announced a gap, and repaired the table afterwards.

| option | why not |
|---|---|
| That gap | The fault model allows one only where the source has discarded its log. A denied topic is a passing fault. |
| Stop the shard at the bound | The journal grows instead, and every table of the shard waits. |
| **No bound (chosen)** | Parked records take the room that they would have taken in their topic, whose retention is unlimited by default. The planner leaves a parked table out, so only its changes add up. |

Some records never fit, as under a hosted Kafka's cap. `resnapshot --fresh` writes a mark that gives the backlog up, and carries the position from which that is a gap.

If Kafka loses parked records, that is a hole in their tables like any other.

## What it costs

Nothing while no topic refuses, but that a report travels with the offsets and not with the output. While a track is parked, the other tables in its partition are encoded twice.

On one broker and a node of 512 MB, on a loaded machine, a denied table parked 1.2 GB of rows of 100 kB in 37 s while its neighbour stayed live. It was live and exact 42 s after the right came back.

## What went wrong on the way

- A takeover cannot check a denied partition, so a hole that aborted records had filled could have been written on. Ending the run at the first write there was safe, but cost a takeover. The check is now made in that transaction.
- The first version drained parked records on top of a hole that the takeover had just found. They are dropped with it now.
- Topics were looked at after a partition's first record. With the rule for topics that were made again, that record made an empty topic look like another pipeline's. The look now comes first.
- Claims and pieces had neither an envelope nor a `pos` header, so `destroy` would have taken `_checkpoints` and `_parked` for another program's.
- A partition joins the transaction before it refuses a record, so Kafka gives it a commit's marker at each try. We saw that on a real broker: its end rose with no record. After a loss, two such markers filled the hole, and even put a commit's marker just before the saved offset (seed 16221).
  Comparing with `seen` instead of `offset` was the first idea. It ends the run, but the takeover then finds that marker and no hole. So a refused write now counts as an empty one at the partition's end, and `Ledger` checks it like any other, before any marker is committed.
- `_parked` was trimmed to the first backlog, which can begin inside a batch ([deposed-leaders.md](deposed-leaders.md)). It is now trimmed only when no backlog is left.
- A client remembered for good the smallest batch that a topic had refused. After the limit was raised, that topic still got one record for each round trip, and a tester saw its whole shard lag by 38 s. Each batch now finds the limit anew, by halving.
- The rest was ten times as long as the try, so a try that waited for a paused broker delayed the records by over 30 s. It now goes by bytes.

## Lanes that have ended

A lane that was emptied and retired can lose those very deletes. Under `"keep"` it was left alone, as its rows might be the only copy. But its last report says which it is: a digest of nothing means that the rows were taken back, so they are owed again. It is then retired with the error of an incomplete table, which is needless.

`new-epoch` does not deliver parked records, but for [those of kept tables](bugs/new-epoch-discards-parked-rows.md), as they may be of a history that no longer exists. The last report has `events_to` below them, and an error. `ParkedTablesIT` shows that, and that `resnapshot --fresh` reaches a placement that its table is leaving.
