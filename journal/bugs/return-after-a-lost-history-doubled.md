# A kept table that returned around a new epoch doubled its rows

**Found by** an independent tester (a model), in two ways.

**Seen.** A keyless `debezium` partition of 95 rows added up to 195, while `verify` passed.

| trigger | cause | fix |
|---|---|---|
| It was detached while its shard was halted, got `--keep-rows`, and was attached again. | A lane with only a debt knows no relation, so it could not note whose rows it left. | `new-epoch` notes a debt's rows too, as *owed*. They become the table's to take back once the debt is forgiven. |
| The checkpoints were lost while it left and joined its topic again. | Both placements had debts. The first one's deletes lie above the epoch's base, and so within the second one's stretch of `seq`s, which emitted their inverse. | A debt goes by each record's `placement` header. |

We expected the second to be a lost note, as the tester had at first. That hole was there too, by reading: a return that still awaited its copy made `new-epoch` drop the note. It now keeps it.

The simulator later found a third way (family seed 31387). After two new epochs only an operator can say whose the rows are, and a lane with a debt of its own dropped such a note unasked.
So did seed 59601 of 2e519acf. Such a note now stays in the shard, and the lane stops to ask about it alone. The answer either drops the note or makes it a debt at the next start, and the lane's own debt is replaced as ever.
We did not make it a debt at once, as `--keep-rows` would then have forgiven the lane's own rows too (`PassingMovesTest.aKeptOneAsksIfItReturnsAcrossTwoNewEpochs`, `theAnswerLeavesItsOwnDebtAsItIs`).

An owed note must not be taken back by a start under another name, or a later `--delete-rows` would delete keyless rows twice.

**Cost.** After a new epoch, a checkpoint has a note for each kept `debezium` table until that starts.

**Tests.** `ReturnsTest.soDoesOneWhoseDebtAnOperatorHasForgiven`, `LeftoversTest`, `OwnedRowsTest.aPlacementDoesNotOweWhatTheLastOneHasEmittedSinceALoss`.
