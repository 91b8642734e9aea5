# What a restore can hide from `new-epoch`

[lost-history.md](lost-history.md) has the command's design. Three known issues were left, each found by reading.

## Kafka is restored under the command

The command checked the binding and then wrote. A restore between the two let the write stand in an older Kafka, as a revision says nothing of what it follows.
A restore to a moment within the run undid writes and left the binding as it was, so the halt was lifted with shards that were not blank.

Now each of its bindings and table records names the whole binding that it follows, and raises the revision (`Turn`). The fold judges that where the record lands, so no window is left.
Gates and checkpoints cannot be written so. They are read back after a later step, and the halt is lifted under that step.
A stray checkpoint needs a producer epoch that the restored Kafka happens to share. Its base is then above the binding's, which stops its shard (`Resumption`).

| turned down | why |
|---|---|
| A check after each write | It finds a stray burial, but cannot undo it. |
| A record counts only above the offset that its writer had read | Nodes can fill the restored log up to there. |

It costs one more record and one more opening for each shard. `RestoreUnderACommandTest` tries every pair of calls as the backup and the restore. No test does so on a real broker.

## Kafka and the source are both restored

The source's slot is what shows that Kafka went back, and a restored source cannot.

**The source goes back further.** That stops the pipeline, and looked like a restore of the source alone. But no Kafka is restored without a restart, and each stored batch has its leader's epoch.
If the journal's first batches are of the present leaders, Kafka is intact, as trimming leaves one that was merged. (The last ones were used at first, but a relay appends to a restored journal.) If a relay has accepted the source's present run, the slot has vouched.
With neither, and a `debezium` table, the command refuses until it has `--kafka-restored` or `--kafka-intact`, and `"restart"` waits. Before Kafka 4.0 a restart need not raise the epoch, so there it always asks.

| turned down | why |
|---|---|
| Doubt Kafka at every restore of the source | Each `pg_upgrade` would need every sink emptied. |
| Ask at every restore of the source | `new-epoch --yes` and `"restart"` would fail for the commonest loss. |

**The clock.** The base now goes by the later of the command's clock and the source's, so one that is behind does no harm.

### What no design can close

- **Both go back to one moment T.** In history A, all machines are switched off at T and on again. In B they run on, a sink reads more, and both disks are put back to T.
  Every byte that Tidemark can read is the same. A is a plain restart, which must go on with no operator, and B needs its sinks emptied. So nothing stops. `new-epoch` on a running pipeline doubts Kafka, and is the remedy.
- **A lost base came from a clock that was ahead of both present ones.** Whatever base b is chosen from what is left, there is a history with the same remains whose lost base was b.
  A refusal would not help, as the operator does not know that number either. `BasesTest.aNewBaseClearsOneThatTheSourceHasLostToo` stays marked.

## A restore undoes a kept table

Under `on_drop = "keep"` rows stay after a drop or a detach, and go after a rename or an attach. A restore to before any of those, or to before the table, looks like one of them, and the rows always stayed.

Now `Doubts` gives each kept lane's debt a `Verdict`, and the lane stops for `resnapshot --keep-rows` or `--delete-rows` where it would have left its rows.

| the name is | it asks |
|---|---|
| gone | unless a relay has accepted the source's present run and the table's id is gone too, which proves a drop |
| there | if it is retired or moved before its first start |
| there, `debezium`, with an earlier table's kept rows, and the source in doubt | before its start, unless the present table has the id that the lane last had |

| turned down | why |
|---|---|
| Decide by the table's id | A restored source hands the same ids out again, and the rows may be the only copy. |
| Have `new-epoch` refuse until each table is named | It holds up all tables for one, needs the answer stored, and misses DDL between the command and the first start. |

It asks needlessly about a `debezium` name whose rows a rename had deleted, as no report says so, and about each kept `debezium` table at a second restore from a dump.
The simulator found one bug of the stop, in 1 of 800 runs with partitions: a namesake that came before the answer `--keep-rows` missed the base, and used a `seq` again (`ForgivenDebtTest`).
`NewEpochIT.keptTablesThatARestoreMayHaveUndoneAskWhetherTheirRowsStay` has each case. Its first form showed a coordinator that began a move on the restored source before the relay had halted it, so such a move asks too.

### A table that came and went in what was undone

Its lane was retired, and mostly forgotten, so nothing asked. The source's own sequences say which epoch and position it had confirmed, and are believed only in a physical backup.
Each lane whose last report leaves rows and lies above that comes back with a debt, and asks (`Undone`). For a detached partition the move is reopened, so its siblings wait as at any departure.

| turned down | why |
|---|---|
| Ask about every dropped table | Each restore would stop them all. It is what happens after a dump or `pg_upgrade`, or if `new-epoch` was cut short. |
| Ask only where the database has the same identity | A restore from a dump undoes tables too. |

The question is also in the table's record, with the epoch's base. So a second loss asks again, unless the lane has reached that base or has retired since.
`NewEpochIT.soDoThoseThatCameAndWentInWhatItUndidEvenAfterASecondLoss` found one more hole: a forgotten `debezium` table that was back went live without asking. It now comes back in the same way.
`pg_dump` reads sequences outside its snapshot. While we believed them, the rows of a table that was made and dropped during the dump would have stayed. Nothing that is stored tells a dump from `pg_upgrade`, so both now ask.

A second restore between `new-epoch` and that epoch's first batch would have gone unasked too. The relay now halts again if the source lacks the epoch's base.
