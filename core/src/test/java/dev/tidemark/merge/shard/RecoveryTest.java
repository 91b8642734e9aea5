package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard's rare ways through lost history. The simulator once found a wrong output on most of
 * them. They are scripted here because a seed takes another course whenever the code changes.
 */
class RecoveryTest {
  private static final Placement TWO_LANES = Samples.placement("p", "t", 0, 1);
  private static final long JUMPED = 1_000_000;

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void evenATableWithNoOutputIsTruncatedWhenPositionsFall() {
    table.beginRead();
    shard.settle();
    table.restore();
    table.heartbeat();
    shard.settle();

    long seq = shard.lane().seq();
    assertThat(seq).isGreaterThan(JUMPED);
    assertThat(shard.committed).containsExactly(new Sent(seq, 51, "truncate", RecordFlags.LAST));
  }

  @Test
  void evenATableWithNoOutputIsTruncatedWhenSeqJumps() {
    table.beginRead();
    shard.settle();
    table.loseABatch();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate");
    assertThat(shard.committed.getFirst().seq()).isGreaterThan(JUMPED);
  }

  @Test
  void aMergerThatIsBehindDoesNotWaitToGatherChanges() {
    table.goLive();
    shard.gapMillis = 250;
    shard.insert("first");
    shard.step();
    shard.step();

    shard.commitMicros += 300_000;
    shard.insert("soon after");
    shard.hurry();
    assertThat(table.values()).endsWith("first");

    shard.commitMicros += 400_000;
    shard.insert("a gap after");
    shard.hurry();
    assertThat(table.values()).endsWith("soon after", "a gap after");
  }

  @Test
  void twoTriesAtAnsweringALossNeverShareASeq() {
    table.goLive();
    table.loseABatch();
    shard.step();
    shard.step();
    table.loseABatch();
    shard.takeOver();
    shard.settle();

    assertThat(shard.committed).hasSize(1);
    assertThat(shard.sent).map(Sent::seq).hasSize(2).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aTableWhoseStartMayHaveBeenLostBeginsWithAJump() {
    table.beginRead();
    shard.loseJournal();
    table.beginRead();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate");
    assertThat(shard.lane().earlySeq()).isGreaterThan(JUMPED);
  }

  @Test
  void aStartThatARestoredLogBringsBackIsIgnored() {
    table.restore();
    shard.mark(new Mark.Start(capture(PLACEMENT, Format.JSON, "c"), 1, 0, false, 0, 0));
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aWindowIsNotRefilledFromBeforeARestore() {
    table.goLive();
    shard.insert("old");
    table.restore();
    table.beginRead();
    shard.insert("new");
    table.finishReadAfterTakeover();

    assertThat(table.values()).containsExactly("old", "truncate", "new");
  }

  @Test
  void aWindowThatOpensRightAfterALossIsRefilledWhole() {
    table.goLive();
    table.loseABatch();
    table.beginRead();
    shard.insert("new");
    table.finishReadAfterTakeover();

    assertThat(table.values()).containsExactly("truncate", "new");
  }

  @Test
  void aWindowThatBeganAtTheOldestBatchKnowsWhenThatIsLost() {
    table.goLive();
    table.loseABatch();
    table.beginRead();
    shard.insert("lost");
    table.heartbeat();
    shard.settle();
    shard.loseOldestBatches(5);
    shard.takeOver();
    table.finishRead();

    assertThat(table.values()).containsExactly("truncate", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void halfATransactionIsNotCommittedWhenTheRestIsLost() {
    table.goLive();
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit("b");
    shard.settle();
    shard.commitTransaction();
    table.loseABatch();
    assertThatThrownBy(shard::settle).isInstanceOf(JournalLostException.class);
    shard.takeOver();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate");
  }

  @Test
  void aSlowTransactionIsCommittedInPartsThatASuccessorGoesOnFrom() {
    shard.patienceMillis = 5000;
    table.goLive();
    String large = "b".repeat(10_000);
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit(large);
    shard.settle();
    assertThat(table.values()).containsExactly("a");

    shard.takeOver();
    shard.commitTransaction();
    shard.settle();
    long pos = shard.cursor.pos();
    assertThat(shard.sent)
        .isEqualTo(shard.committed)
        .containsExactly(
            new Sent(1, pos, "a", RecordFlags.MORE), new Sent(2, pos, large, RecordFlags.EXACT));
  }

  @Test
  void aPartThatNoReplayLeadsToIsNotContinued() {
    shard.patienceMillis = 5000;
    table.goLive();
    table.heartbeat();
    shard.loseJournal();
    shard.insertWithoutCommit("a");
    shard.settle();
    shard.takeOver();
    shard.commitTransaction();
    table.heartbeat();
    shard.settle();

    assertThat(shard.committed).singleElement().returns(shard.cursor.pos(), Sent::pos);
    assertThat(shard.lane().seq()).isGreaterThan(JUMPED);
  }

  /**
   * The first owner used one seq for a truncate. A successor that still finds the journal uses one
   * for the row, so its count of seqs agrees, and only the commit itself can warn it.
   */
  @Test
  void aPartAfterALossIsNotContinuedByAReplayThatUsesAsManySeqs() {
    shard.patienceMillis = 5000;
    table.goLive();
    table.heartbeat();
    shard.settle();
    table.heartbeat();
    shard.loseOldestBatches(6);
    shard.insertWithoutCommit("a");
    shard.settle();
    shard.loseOldestBatches(-6);
    shard.takeOver();
    shard.commitTransaction();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aReplayThatGoesAstrayInsideATransactionSendsNothingOfIt() {
    shard.patienceMillis = 5000;
    table.goLive();
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit("b");
    shard.settle();
    shard.miscountTheLastCommit();
    shard.takeOver();
    shard.commitTransaction();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("a", "truncate");
  }

  @Test
  void theGapOfALostJournalBeginsAtTheLastCommit() {
    table.goLive();
    shard.insert("a");
    shard.insert("b");
    shard.hurry();
    shard.hurry();
    assertThat(table.values()).containsExactly("a", "b");
    long committed = shard.cursor.pos();
    shard.insert("lost");
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    table.beginRead();
    table.finishRead();

    assertThat(shard.gaps).map(LaneProgress.Gap::from).containsOnly(committed);
  }

  @Test
  void lostCheckpointsAreAnsweredAboveAllThatWasEmitted() {
    table.goLive();
    shard.insert("a");
    shard.settle();
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    table.beginRead();
    table.finishRead();

    assertThat(table.values()).containsExactly("a", "truncate");
    assertThat(shard.committed.getLast().seq()).isGreaterThan(JUMPED);
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().gap()).isNotNull();
  }

  @Test
  void lostCheckpointsAreAnsweredAboveTheFurthestBatchOfTheHistory() {
    table.goLive();
    Cursor early = shard.cursor;
    shard.lineage = new Batch.Lineage(Epochs.renewed(1), 1, 0, 0, 0);
    table.heartbeat();
    table.heartbeat();
    Cursor furthest = shard.cursor;
    shard.cursor = early;
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();
    shard.cursor = furthest;
    table.heartbeat();
    shard.settle();

    assertThat(shard.committed).map(Sent::pos).containsExactly(furthest.pos() + 1);
  }

  @Test
  void posDoesNotFallWhenCheckpointsAndJournalAreLostTogether() {
    table.goLive();
    shard.insert("reported");
    shard.step();
    shard.step();
    Cursor reported = shard.cursor;
    shard.insert("a");
    shard.insert("b");
    shard.hurry();
    assertThat(shard.lane().seq()).isEqualTo(1);
    shard.loseCheckpoints();
    shard.loseJournal();
    shard.takeOver();
    // A new relay finds no journal, and sends again what the source was not told to forget.
    shard.cursor = reported;
    shard.insert("a");
    shard.insert("b");
    table.beginRead();
    table.finishRead();

    assertThat(table.values()).containsExactly("reported", "a", "b", "truncate");
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
    assertThat(shard.gaps).map(LaneProgress.Gap::from).containsOnly(reported.pos());
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aTableThatStartsBetweenTwoSuchLossesIsNotTruncatedTwiceAtOnePos() {
    shard.patienceMillis = 5000;
    table.heartbeat();
    shard.settle();
    Cursor reported = shard.cursor;
    for (int loss = 0; loss < 2; loss++) {
      shard.loseCheckpoints();
      shard.loseJournal();
      shard.takeOver();
      shard.cursor = reported;
      table.start(capture(PLACEMENT, Format.JSON, "c"), false);
      shard.insertAndOpenAnother("a");
      shard.settle();
    }
    shard.commitTransaction();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate", "truncate");
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aRecordFromBeforeARestoreDoesNotHoldUpASalvagedShard() {
    table.start(capture(PLACEMENT, Format.DEBEZIUM, "c"), false);
    table.heartbeat();
    table.token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(PLACEMENT, table.generation, 1, Range.ALL));
    table.finishRead();
    shard.insert("old");
    table.restore();
    table.heartbeat();
    shard.settle();
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("old");
    assertThat(shard.lane().seq()).isGreaterThan(JUMPED);
  }

  @Test
  void aLaneWithNoRowsJoinsTheRepairOfOneThatHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), true);
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aLaneWithNoRowsJoinsTheRetractionOfADroppedTableThatHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.mark(new Mark.Retire(TWO_LANES, table.generation, true, true));
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aLaneWithNoRowsTakesANewShapeThoughAnotherHasSome() {
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "renamed"), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.lane().generation()).isEqualTo(table.generation);
  }

  /** A repair would send each delete to the lane that the new key hashes to. */
  @Test
  void underANewKeyEachLaneRetractsItsOwnRows() {
    Capture keyless = capture(TWO_LANES, Format.DEBEZIUM, "c");
    table.start(keyless, false);
    table.start(keyless, true);
    Shape keyed =
        new Shape(TWO_LANES.table(), 1, 1, keyless.shape().columns(), List.of(0), List.of());
    table.start(new Capture(keyed, TWO_LANES, keyless.settings(), List.of()), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aRetractionThatOutlivesItsLaneDoesNotPlaceTheTable() {
    shard.mark(new Mark.Low(TWO_LANES.only(0), 1, 1, Range.ALL));
    table.start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.settle();

    assertThat(shard.lane().placement()).isEqualTo(TWO_LANES);
  }

  @Test
  void aRenewedEpochRepairsTheTableAndRepeatsNothing() {
    table.goLive();
    Cursor confirmed = shard.cursor;
    shard.insert("a");
    shard.cursor = confirmed;
    shard.lineage = new Batch.Lineage(Epochs.renewed(1), 1, 0, 0, 0);
    shard.insert("a");
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("a");
    assertThat(shard.lane().earlySeq()).isZero();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aLateWriteThatNoRelayComparedIsAGapAfterTheSourceRestarts() {
    table.goLive();
    long comparedPos = shard.cursor.pos();
    shard.insert("late");
    shard.lineage = new Batch.Lineage(1, 2, comparedPos, comparedPos, 0);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    assertThat(shard.lane().gap().from()).isEqualTo(comparedPos);
  }

  @Test
  void evenARepeatIsAGapIfItsRelayFoundNoJournalAfterARestart() {
    table.goLive();
    shard.cursor = Cursor.after(shard.cursor.pos() - 2);
    shard.lineage = new Batch.Lineage(1, 2, 0, 0, 0);
    table.heartbeat();
    table.heartbeat();
    // The next relay compares the source with those batches, and finds nothing wrong.
    shard.lineage = new Batch.Lineage(1, 2, shard.cursor.pos(), shard.cursor.pos(), 0);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aGapThatIsSavedHasAlsoBeenReported() {
    Capture capture = capture(PLACEMENT, Format.JSON, "c");
    table.generation =
        shard.mark(new Mark.Start(capture, 1, Long.MAX_VALUE, false, 0, 0).confirmed(0, true));
    shard.step();
    shard.step();
    table.heartbeat();
    shard.hurry();

    assertThat(shard.gaps.getLast()).isEqualTo(new LaneProgress.Gap(0, shard.cursor.pos()));
  }

  @Test
  void aCommitInsideATransactionDoesNotVouchForALaneThatHasLostItsTable() {
    table.goLive();
    shard.insert("a");
    long followedTo = shard.cursor.pos();
    shard.commitAndOpenAnother(batch -> batch.row(1, 1, ~1, null, null), "b");
    shard.patienceMillis = 0;
    shard.step();
    shard.step();
    assertThat(table.values()).containsExactly("a");

    shard.commitTransaction();
    table.loseABatch();
    shard.takeOver();
    shard.settle();

    assertThat(shard.lane().eventsTo()).isLessThanOrEqualTo(followedTo);
  }

  @Test
  void aShardThatHasLostItsCheckpointsAndReportsAnnouncesAGap() {
    table.loseABatch();
    for (int round = 0; round < 2; round++) {
      table.start(capture(PLACEMENT, Format.JSON, "c"), false);
      table.heartbeat();
      shard.settle();
    }

    assertThat(shard.gaps.getLast()).isEqualTo(new LaneProgress.Gap(0, table.generation + 1));
  }
}
