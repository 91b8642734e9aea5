# The simulator

## The problem
The merge rule had a small model, but the model has no Kafka, no checkpoints, no schema changes and
no restores. Tests on real processes take seconds for each fault, and cannot repeat a race.

## Options
- *Roles as event handlers.* Easy to simulate, but a reader blocks on JDBC, so production code would
  be bent out of shape.
- *A thread per role, handed over one at a time.* Deterministic, but each hand-over is a context
  switch, and a seed has tens of thousands.
- *Chosen: the JDK's own continuations*, reached by reflection in test code only. Blocking code runs
  unchanged and every call to the source or Kafka is a point where anything may happen. A seed takes
  about 30 ms of CPU.

## What it found
Each of these had passed review, and the tests on real processes that existed then.

| seeds | fault | cause | fix |
|---|---|---|---|
| 158, 302 | `pos` fell with no truncate | After a restore, an empty table got no truncate record. | Always emit one. |
| 380 | Two records with one `seq` | After lost data, `seq` jumped by a fixed step, so two attempts overlapped. | Jump by the clock. This is the merge's only use of time. |
| 287 | A negative count | An old relay's last write landed after the new one had compared histories, and hid a restore. | Batches name the source's run and the head that their relay checked. |
| 1494 | A lost insert | After a journal loss, a checkpoint said to refill windows from too late a place. | Keep the place of the loss. |
| 4663, 4884 | Wrong counts after a takeover | Windows were refilled with rows of the history before a restore. | Refill only from the present epoch. |
| 4555 | A negative count | A restored source's new slot began exactly at the journal's head. | Vouch only for what is sent again. |
| 1204 | A negative count | A restored log brought back old start and high marks. | A start mark names its epoch. |
| 1006, 6430 | A table failed, or never healed | A gap hid a chunk from one lane of a `debezium` table. | Marks tell lanes whether any of them has rows. |
| 9430 | Two early records with one `seq` | A journal loss took a table's start with it. | New tables of that shard begin with a jump. |
| 99389 | A negative count | After a restore, the relay's resend filled a hole in the journal with the new history, before it got far enough to notice. | After a restart of the source, compare first and send nothing. |
| 72822, 101748, 110775 | `seq` jumped with no truncate | A lane with no rows skipped the record. | Always emit one. |
| 253102 | A resend with another `last` | A journal loss cut a transaction in half, and the half was committed. | Drop the Kafka transaction and start over. |
| 60016 | A negative count | As 287, but the batch that would have shown it was lost, and the next relay took the new history for checked. | Batches carry how far the histories were compared, apart from the head. |
| 401254, 233696 | A lost insert | A table left the publication between its description and its start mark. A later coordinator put it back without a word. | Putting a table back is logged, and ends the copy. |
| 227447 | Rows counted too often | A checkpoint said to refill windows from "the oldest batch", and the journal's head had been lost since. | Name the offset. |
| 204582 | A negative count | The journal was lost and the source restored. A second relay compared histories against the first one's new batches. | Batches of a relay that found no journal, after a restart of the source, mean a gap. |
| 4211051 | Rows counted twice | After a restore, a lagging lane's report of the old history had the same generation as the new repair, which then did not subtract that lane's rows. | Compare the epoch too. |
| 3115, 6054133 | `pos` fell or repeated at a truncate | After lost checkpoints, the journal's last batch was taken for its furthest. | Look at every batch of the history. |
| 2007187, 37237, 46661, 76514 | `pos` repeated at a truncate | After a lost journal, a new table got its truncate in a batch that ended inside a transaction. Such a commit has no report, so when checkpoints and journal were lost next, nobody knew of the table. | Truncate at the start mark, which is reported. |
| 902062 | Records with the wrong Kafka key, in the wrong partition | A primary key was dropped between a table's description and its start mark. The log's word of it came too early, and a read compared only the columns. PostgreSQL's reads had the same hole. | A read compares the key too. |

A seed's course changes with the code, so the 42 seeds that we had saved soon tested something else, and we removed them. Each fault is played
directly by a scripted test instead. To see that those tests still bite, we undid each fix in today's code, 24 edits in all, and ran them.
Four edits went unnoticed, so four tests were added, which are marked with a star. The last two rows need PostgreSQL, and were not undone.

| seeds | the test that fails without the fix |
|---|---|
| 158, 302 | `RecoveryTest.evenATableWithNoOutputIsTruncatedWhenPositionsFall` |
| 380 | `RecoveryTest.twoTriesAtAnsweringALossNeverShareASeq` |
| 287 | `RecoveryTest.aLateWriteThatNoRelayComparedIsAGapAfterTheSourceRestarts` |
| 1494 | `RecoveryTest.aWindowThatOpensRightAfterALossIsRefilledWhole` |
| 4663, 4884 | `RecoveryTest.aWindowIsNotRefilledFromBeforeARestore` |
| 4555 | `RestoreDetectorTest.aHeadAtWhichANewSlotBeginsIsNot` |
| 1204 | `RecoveryTest.aStartThatARestoredLogBringsBackIsIgnored` |
| 1006, 6430 | `RecoveryTest.aLaneWithNoRowsJoinsTheRepairOfOneThatHasSome`, `…JoinsTheRetractionOfADroppedTableThatHasSome`\*, and both of `LanesWithRowsTest`\* |
| 9430 | `RecoveryTest.aTableWhoseStartMayHaveBeenLostBeginsWithAJump` |
| 99389 | `RestoreDetectorTest.anotherTransactionAtTheHeadBeginsAnEpochBeforeAnythingIsSent` |
| 72822, 101748, 110775 | `RecoveryTest.aPartThatNoReplayLeadsToIsNotContinued`, among others |
| 253102 | `RecoveryTest.halfATransactionIsNotCommittedWhenTheRestIsLost` |
| 60016 | `RestoreDetectorTest.aSecondRelayOfTheSameRunVouchesForNoMoreThanTheFirst` |
| 227447 | `RecoveryTest.aWindowThatBeganAtTheOldestBatchKnowsWhenThatIsLost` |
| 204582 | `RecoveryTest.aRepeatedWriteIsAGapIfItsRelayFoundNoJournalAfterARestart` |
| 4211051 | `GenerationTest.aLaneAtTheSamePositionOfAnEarlierHistoryIsWaitedFor` |
| The six from 5101764 to 5274533 ([a commit inside a transaction](large-rows.md#a-transaction-that-takes-too-long)) | `RecoveryTest.aPartAfterALossIsNotContinuedByAReplayThatUsesAsManySeqs`\* |
| 3115, 6054133 | `RecoveryTest.lostCheckpointsAreAnsweredAboveTheFurthestBatchOfTheHistory` |
| 2007187, 37237, 46661, 76514 | `RecoveryTest.aTableThatStartsBetweenTwoSuchLossesIsNotTruncatedTwiceAtOnePos` |
| 25781 | `OutboxTest.aTablesStartEndsItsBatchSoThatItsMergerCanSaveIt` |
| 401254, 233696 | `SetUpIT`, which requires that adding a table to the publication is logged |
| 902062 | `SchemaChangeIT.aReadRefusesAShapeWhoseKeyHasChanged` |

We had not written down what 6715 and 6047892 showed. They were saved together with 4663 and 3115.

Our wrong guess was that the merge rule would be where the bugs are. None was. Nearly all lay in recovery,
and most needed two faults at once.

Other failures were the simulator's own: it read the wrong chunk column, and did not expand counts
for `debezium` when output was read back (3274, 4648, 6580).

## A million seeds
| commit | passed | wrong output | a table stopped |
|---|---|---|---|
| `367f428` | 999,990 | 3 | 7 |
| `eb2d908` | 999,996 | 2 | 2 |
| `02acdaa` | 999,995 | the same 2 | 3 |
| `4a1ede2` | 999,999 | 0, and 1 wrong report | 0 |
| `78c0e01` | 1,000,000, and 300,000 others | 0 | 0 |
| `db442ef` | 999,999 | 1 (902062) | 0 |
| `41eaadf` | 1,000,000 | 0 | 0 |

The last two are seeds 0 up to 1,000,000. Each took about 7 minutes on 64 cores.

The wrong ones are in the table above. Each was traced on the commit where it failed, and passes
there with its fix (the fix for 401254 and 233696 adds a log entry, which also changes their course).

In seed 25781 a table's progress went back to zero. Its merger had committed rows inside a long transaction
before it had ever saved the table, and then the journal was lost. A merger saves only where a batch ends
between transactions, and none had since the table's start. The relay now ends a batch there.

The stops (such as 683474, 801263 and 955994 at `02acdaa`) emitted no wrong row. Each was a `debezium`
table with several partitions, where a gap hid a schema change from only some of them. That format has
no truncate, and one read cannot delete rows of two shapes. Now each lane's own shard plans the
deletion of its rows, with marks that go to that shard alone. With seeds made to draw `debezium`,
several partitions, gaps and schema changes, 17 of 20,000 failed before, and none of 40,000 after.

## Shortcuts
All nine of the model's shortcuts are planted by editing a copy of the source, so production code has
no switches for them. Accepting a high mark of an old generation was at first not caught in 3,000
seeds: two other checks covered for it, and no simulated reader was late enough. The planted version
now removes all three checks, and stray readers also start on live tables.

## The seeds of 0.4.0
The code of bf34e8d3 passed 324,999 of 325,000 seeds. Seed 171398 does not heal: the source is restored and the journal is then lost, and the shard
stays at position 446 while the source reaches only 381. It is neither traced further nor fixed.

Seeds 39520 and 86659 had failed earlier, at a truncate whose `pos` did not rise. We first blamed the takeover, and then compaction. The simulator had
deleted those tails itself without telling the oracle, and both passed once it did.

## Details, as built

### The simulator

The simulator is the package `dev.tidemark.simulator` among the tests of `core`. It runs the production relay, merger, planner, reader, election and
coordinator on simulated time, with a simulated source and Kafka. A seed picks the configuration and the faults: deaths, pauses,
partitions, lost writes, log expiry, restores, schema changes, lost topics and stray readers. The simulated partitions
of output keep producer epochs of their own, lose markers and acknowledgements, and forget producers. An
oracle checks the [guarantees](../docs/guarantees.md) P1 to P3 on each record and each progress report, against the history of the source that it
names. Each gap, repair and jump in `seq` needs a fault that explains it, and a death, pause or partition explains none. A fault explains them only for the
tables that it touches, until each is live again, and a gap may take in reported changes only if the fault casts doubt on them. A halt needs a lost history, and is answered by one or two simulated operators, whose
bases are the only numbers to which `seq` may jump. Then the faults stop, and
every table must go live. Every fourth seed sets `on_drop = "keep"`, and drops and replaces its tables. The rows that stay must equal their table at its drop, unless its last report has an `error`.
