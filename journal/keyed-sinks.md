# What a sink holds is what its topic says

## The problem, and how we knew

After [the redesign](record-dont-infer.md), testers found eight ways to leave a sink that goes by key with wrong rows ([their steps](outside-check-0.6.0.md)).
In each, a lane took rows back by what it remembered: its columns, its key, its placement, or that it was alone in its keys.
A new epoch wipes that memory, and an earlier release never had it. The topic had the facts all along, as every record has its Kafka key and its table's name.

## The invariants

| | invariant |
|---|---|
| Owner | In a partition, a key belongs to the table whose record for it is the latest. A retraction deletes exactly the keys that its table owns, under the Kafka keys that they were written with. It needs no columns, no digest and no earlier checkpoint. |
| Debt | Every placement that has ever had a record stays in the catalog until a retraction or a `"keep"` has settled it. A new epoch settles them all by the same rule as a drop or a move does, whether or not the table still exists. |
| Edge | A placement's records end at the entry of the log that shows the table attached elsewhere, in every format and under every `on_drop`. |
| Doubt | Where the topic no longer shows a key that a sink may hold, the table says so and `verify` fails, until a truncate event or the operator has emptied the sink. |

`verify` judges a keyed topic as a sink reads it: a family's tables together, from the first record (`SinkAudit`).

## The mechanisms

- **Owner** is `OwnedRows`. It scans the lane's partition, and takes each key's latest record. A row that no longer fits the table's columns or key travels as a `StoredKey`, and is deleted under its old bytes.
- **Debt** is in the blank checkpoint, and not in the catalog. `NewEpoch` commits one lane for each placement that may have rows, with the last report's counts. The coordinator's ordinary start, move and retire marks settle it.
- **Doubt** is `Abandoned.partial`. The lane deletes what its topic shows, and then counts as unreadable: a truncate event, or a stop until `--emptied`. Reports say `doubted`, from the blank one on, so a second loss keeps it. We first read that off the error's text, which a blank report replaces. A topic must also have the last record that a report counted.

| question | chosen | turned down, and why |
|---|---|---|
| Does Owner hold across all tables of a topic? | Only in a family | Unrelated tables all have a key `{"id":1}`, and their consumers keep them apart. One would lose its deletes to another. |
| Are all deletes raw? | Only where the row does not decode to the same key | The digest in `progress` must fall with the deletes, and a repair may follow half a retraction. So the path by columns stayed, and the program grew. |
| What is `before` in a raw delete? | The key | The old row could have a column that has since been excluded. |
| Where is a debt kept? | In the checkpoint | In the tombstone, which travels with every mark. It would need a rule for when it is paid, and the barrier and the moves go by lanes anyway. |
| A table that is gone (weak 9) | It is emptied, and listed first. `"restart"` waits for the operator. | Leaving it is wrong for a leaf, whose root is not gone. Emptying unasked would let an empty database wipe the sinks. |
| A keyless table at a new epoch | Deletes by count from the last report's `first_seq` | Always a truncate event, which stock sinks skip. |
| After Kafka went back | Deletes, and then the truncate or the stop | The truncate alone leaves all rows in a sink that skips it. |
| When has Kafka gone back? | The journal or the catalog has lost its end, or there is no halt at all | After every loss in Kafka. A deleted `_checkpoints` would stop every partitioned table. |

## Wrong guesses

- *An inherited lane should report its settings.* Consumers and the oracles take those for a start. 16 of 300 seeds failed, for that and two other causes.
- *All debts can share the epoch's base.* A table that was moving has two placements, and both used the same seqs (1 of 100 runs with partitions). Each version of a placement now begins 10^10 higher than the last.
- *A tombstone always raises the early seq first.* Not if a retire mark has settled the debt before a namesake comes (1 of 100).
- The suspected tombstone of a move was only half the cause: a blank lane also had nothing to empty at a retire mark.

## What is left

All of this is from reading, and has no test.

- A restore of Kafka that a restore of the source hides casts no doubt, as only the sinks have evidence of it. Doubting at every restore of the source would stop every partitioned table.
- `verify` names rows that a forgotten table has left, as earlier releases could. Only a fresh copy of a namesake deletes them, which `LeftRowsIT` does test. A mark that brings the lane back would save making the namesake, but a late repeat of it could use a `seq` twice.
- The simulator has no Doubt, and no restore of the source in `debezium`.
