# One path for a lost history

## The problem, and how we knew

0.5.0 healed every loss in place. Each merger repaired its own lanes while it ran, from the last report, the topics' last records, the journal and `schemas`,
and took a new `seq` from its clock. That policy made 67 of the 393 recorded bugs, and known issues 14, 23, 24, 25, 27, 28, 29, 41, 49 and 93. Each fix
worked out one more fact from the damaged evidence, and gave a lane one more debt.

**Invariant.** A merger goes on only from a checkpoint of the present epoch, with an unbroken journal. Otherwise it emits nothing. `seq` jumps only to a number that a mark carries.
The one place is `Resumption`, with `PresentEntries` for what shows later in the journal.

## The design

1. Every detector writes a `Halt` into the catalog's binding. A lost catalog is its own halt. The relay halts everything, and a merger only its shard.
2. `NewEpoch` is the only way on. It binds the new epoch with the halt still in it, fences each shard, chooses a base, and commits a blank checkpoint for each. Its last step lifts the halt.
3. Every start mark carries the base, and a lane that has no capture jumps to it.
4. Damage to one table fails that table. `resnapshot --fresh` carries a base of its own.

## Options

| question | chosen | turned down, and why |
|---|---|---|
| Who makes a shard blank? | The command commits the blank checkpoint. | A merger that sees an older epoch starts blank. It then cannot tell "never committed in this epoch" from "committed, and lost again" without inferring it, and the command needs a producer for the last reports anyway. |
| One shard's loss | The shard starts blank in the same epoch, at the source's present position. The others go on. | A new epoch copies 30 TB for one lost checkpoint. An epoch that rises while other lanes go on is 0.5.0's two-counter epoch again. |
| Which starts carry the base? | All, and the lane decides. A shard ignores a start with a lower base than its blank checkpoint's. | The coordinator decides by the reports. They trail, so a start with no base could reach a blank lane, which would count from 1. |
| A table made after the loss | It counts from the base, as its name may have records that Kafka has wholly forgotten. Its changes have events from its first row. The cost: every later table begins like a fresh copy, so in `debezium` it is never `exact`. | Counting from 1 unless the name has a tombstone, as first built. A name that was used only in what Kafka lost then used its seqs again. |
| Where a lost catalog's tables are found | In the journal's start marks, the reports and the checkpoints. | Without the checkpoints. With `progress` lost too, a table's own topic passed for another program's as soon as the journal had been trimmed, so `WentBackIT` failed on a slow machine. It now empties the journal itself. |
| A source that restarts before the first batch | The binding says `isNew` until every shard has a batch. Until then a relay just takes the next epoch. | To infer it from an empty journal, as 0.5.0 did. A lost journal looks the same. |
| A failover whose log is short | The relay pads the log up to the journal's head. | After 30 s 0.5.0 called it a restore, which would now stop a pipeline for a fault that must heal. Waiting has no bound on an idle database. An offset on positions would break "`pos` is the LSN". |
| Last reports | Every lane gets one: `pending` if it will start again, else `retired` with an error. | Only absent tables. A client that was behind then met a first report with no lanes, and dropped the old epoch's events of a shared topic as strays. |
| Two commands at once | Bindings have one revision across epochs, so each step is a compare-and-set. | Ordering by epoch first. A paused relay or coordinator could then raise the epoch under a running pipeline. |

## What stayed

- **The look ahead before an old chunk** (`RelayProof`). It was to go with the salvage. But after a power loss of all brokers, a chunk can be gone together with the records that were made of it.
  The merger would pass over it and give those seqs to other rows, before the relay's first batch shows the loss. It is now only a detector.
- **The search for started tables before a first placement** (issue 79). It is the only thing that shows a catalog which has gone back together with its receipts.

## Wrong guesses

- *The base needs only the binding and the reports.* Three of 800 seeds reused a base. The catalog was lost just after a new epoch, whose reports were still blank, and the second operator's clock was four hours behind
  the first's. The base now also clears every `seq` in `schemas`, which is written wherever a lane jumps.
- *The epoch could give the base,* as the source keeps it. Two restores of Kafka within one minute would then get the same base. It was not built.
- *A blank shard can report no lanes.* The checker, like any consumer that folds reports, kept them as live while the shard moved on, and then saw `seq` fall to 0. So the blank report
  lists them as `pending`, and their tombstones carry their counts until they start.
- *An offset and a hash name one chunk.* Staging came back empty, a reader staged the same rows again at the same offset, and a replay found the chunk that the first merger had passed over (seed 704 of that day). Chunks now have a salt.
- *A binding that is new can have no output.* A table started before the relay had begun the epoch, and Kafka went back to just there. No table now starts until the source has been told of that beginning.
- *A blank lane can delete its old keys as any fresh copy does.* It no longer knows the old columns, and passed over the records that it could not decode. They now count as expired: a truncate, or a stop.

## What is left

- Lanes now take their debts across a loss: see [keyed-sinks.md](keyed-sinks.md).
- 29: with the slot dropped by hand, a Kafka that went back by less than a heartbeat passes for a gap. The runbook says to run `new-epoch` after every restore.
- A name that was used only within what Kafka lost is in no record, so every later table counts from the base (`ForgottenNameTest`).
- If both Kafka and the source are restored, only the clock puts the base above the lost seqs. [restores.md](restores.md) has what came of that.
- A hole in `early` no longer amends the last reports of forgotten tables. Their `early_seq` shows it.

## Details, as built

### A merger goes on only in its own epoch

Kafka has an unrelated number for fencing writers, which the code and these pages always call the *producer epoch*.
