package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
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
  private static final Placement PLACEMENT = Samples.placement("p", "t", 0);
  private static final Placement TWO_LANES = Samples.placement("p", "t", 0, 1);
  private static final long JUMPED = 1_000_000;

  private ScriptedShard shard;
  private long generation;
  private Token token;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.takeOver();
  }

  @Test
  void evenATableWithNoOutputIsTruncatedWhenPositionsFall() {
    beginRead();
    shard.settle();
    restore();
    heartbeat();
    shard.settle();

    assertThat(shard.committed).containsExactly(new Sent(1, 51, "truncate", RecordFlags.LAST));
  }

  @Test
  void evenATableWithNoOutputIsTruncatedWhenSeqJumps() {
    beginRead();
    shard.settle();
    loseABatch();
    shard.settle();

    assertThat(values()).containsExactly("truncate");
    assertThat(shard.committed.getFirst().seq()).isGreaterThan(JUMPED);
  }

  @Test
  void aMergerThatIsBehindDoesNotWaitToGatherChanges() {
    goLive();
    shard.gapMillis = 250;
    shard.insert("first");
    shard.step();
    shard.step();

    shard.commitMicros += 300_000;
    shard.insert("soon after");
    shard.hurry();
    assertThat(values()).endsWith("first");

    shard.commitMicros += 400_000;
    shard.insert("a gap after");
    shard.hurry();
    assertThat(values()).endsWith("soon after", "a gap after");
  }

  @Test
  void twoTriesAtAnsweringALossNeverShareASeq() {
    goLive();
    loseABatch();
    shard.step();
    shard.step();
    loseABatch();
    shard.takeOver();
    shard.settle();

    assertThat(shard.committed).hasSize(1);
    assertThat(shard.sent).map(Sent::seq).hasSize(2).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aTableWhoseStartMayHaveBeenLostBeginsWithAJump() {
    beginRead();
    shard.loseJournal();
    beginRead();
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("truncate");
    assertThat(shard.lane().earlySeq()).isGreaterThan(JUMPED);
  }

  @Test
  void aStartThatARestoredLogBringsBackIsIgnored() {
    restore();
    shard.mark(new Mark.Start(capture(PLACEMENT, Format.JSON, "c"), 1, 0, false, 0, 0));
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aWindowIsNotRefilledFromBeforeARestore() {
    goLive();
    shard.insert("old");
    restore();
    beginRead();
    shard.insert("new");
    finishReadAfterTakeover();

    assertThat(values()).containsExactly("old", "truncate", "new");
  }

  @Test
  void aWindowThatOpensRightAfterALossIsRefilledWhole() {
    goLive();
    loseABatch();
    beginRead();
    shard.insert("new");
    finishReadAfterTakeover();

    assertThat(values()).containsExactly("truncate", "new");
  }

  @Test
  void aWindowThatBeganAtTheOldestBatchKnowsWhenThatIsLost() {
    goLive();
    loseABatch();
    beginRead();
    shard.insert("lost");
    heartbeat();
    shard.settle();
    shard.loseOldestBatches(5);
    shard.takeOver();
    finishRead();

    assertThat(values()).containsExactly("truncate", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void halfATransactionIsNotCommittedWhenTheRestIsLost() {
    goLive();
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit("b");
    shard.settle();
    shard.commitTransaction();
    loseABatch();
    assertThatThrownBy(shard::settle).isInstanceOf(JournalLostException.class);
    shard.takeOver();
    shard.settle();

    assertThat(values()).containsExactly("truncate");
  }

  @Test
  void aSlowTransactionIsCommittedInPartsThatASuccessorGoesOnFrom() {
    shard.patienceMillis = 5000;
    goLive();
    String large = "b".repeat(10_000);
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit(large);
    shard.settle();
    assertThat(values()).containsExactly("a");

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
    goLive();
    heartbeat();
    shard.loseJournal();
    shard.insertWithoutCommit("a");
    shard.settle();
    shard.takeOver();
    shard.commitTransaction();
    heartbeat();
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
    goLive();
    heartbeat();
    shard.settle();
    heartbeat();
    shard.loseOldestBatches(6);
    shard.insertWithoutCommit("a");
    shard.settle();
    shard.loseOldestBatches(-6);
    shard.takeOver();
    shard.commitTransaction();
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aReplayThatGoesAstrayInsideATransactionSendsNothingOfIt() {
    shard.patienceMillis = 5000;
    goLive();
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit("b");
    shard.settle();
    shard.miscountTheLastCommit();
    shard.takeOver();
    shard.commitTransaction();
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("a", "truncate");
  }

  @Test
  void theGapOfALostJournalBeginsAtTheLastCommit() {
    goLive();
    shard.insert("a");
    shard.insert("b");
    shard.hurry();
    shard.hurry();
    assertThat(values()).containsExactly("a", "b");
    long committed = shard.cursor.pos();
    shard.insert("lost");
    shard.loseJournal();
    shard.takeOver();
    heartbeat();
    shard.settle();
    beginRead();
    finishRead();

    assertThat(shard.gaps).map(LaneProgress.Gap::from).containsOnly(committed);
  }

  @Test
  void lostCheckpointsAreAnsweredAboveAllThatWasEmitted() {
    goLive();
    shard.insert("a");
    shard.settle();
    shard.loseCheckpoints();
    shard.takeOver();
    heartbeat();
    shard.settle();
    beginRead();
    finishRead();

    assertThat(values()).containsExactly("a", "truncate");
    assertThat(shard.committed.getLast().seq()).isGreaterThan(JUMPED);
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().gap()).isNotNull();
  }

  @Test
  void lostCheckpointsAreAnsweredAboveTheFurthestBatchOfTheHistory() {
    goLive();
    Cursor early = shard.cursor;
    shard.lineage = new Batch.Lineage(Epochs.renewed(1), 1, 0, 0, 0);
    heartbeat();
    heartbeat();
    Cursor furthest = shard.cursor;
    shard.cursor = early;
    heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();
    shard.cursor = furthest;
    heartbeat();
    shard.settle();

    assertThat(shard.committed).map(Sent::pos).containsExactly(furthest.pos() + 1);
  }

  @Test
  void posDoesNotFallWhenCheckpointsAndJournalAreLostTogether() {
    goLive();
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
    beginRead();
    finishRead();

    assertThat(values()).containsExactly("reported", "a", "b", "truncate");
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
    assertThat(shard.gaps).map(LaneProgress.Gap::from).containsOnly(reported.pos());
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aTableThatStartsBetweenTwoSuchLossesIsNotTruncatedTwiceAtOnePos() {
    shard.patienceMillis = 5000;
    heartbeat();
    shard.settle();
    Cursor reported = shard.cursor;
    for (int loss = 0; loss < 2; loss++) {
      shard.loseCheckpoints();
      shard.loseJournal();
      shard.takeOver();
      shard.cursor = reported;
      start(capture(PLACEMENT, Format.JSON, "c"), false);
      shard.insertAndOpenAnother("a");
      shard.settle();
    }
    shard.commitTransaction();
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("truncate", "truncate");
    assertThat(shard.committed).map(Sent::pos).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aRecordFromBeforeARestoreDoesNotHoldUpASalvagedShard() {
    start(capture(PLACEMENT, Format.DEBEZIUM, "c"), false);
    heartbeat();
    token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL));
    finishRead();
    shard.insert("old");
    restore();
    heartbeat();
    shard.settle();
    shard.loseCheckpoints();
    shard.takeOver();
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("old");
    assertThat(shard.lane().seq()).isGreaterThan(JUMPED);
  }

  @Test
  void aLaneWithNoRowsJoinsTheRepairOfOneThatHasSome() {
    start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    start(capture(TWO_LANES, Format.DEBEZIUM, "c"), true);
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aLaneWithNoRowsJoinsTheRetractionOfADroppedTableThatHasSome() {
    start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.mark(new Mark.Retire(TWO_LANES, generation, true, true));
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aLaneWithNoRowsTakesANewShapeThoughAnotherHasSome() {
    start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    start(capture(TWO_LANES, Format.DEBEZIUM, "renamed"), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.lane().generation()).isEqualTo(generation);
  }

  /** A repair would send each delete to the lane that the new key hashes to. */
  @Test
  void underANewKeyEachLaneRetractsItsOwnRows() {
    Capture keyless = capture(TWO_LANES, Format.DEBEZIUM, "c");
    start(keyless, false);
    start(keyless, true);
    Shape keyed =
        new Shape(TWO_LANES.table(), 1, 1, keyless.shape().columns(), List.of(0), List.of());
    start(new Capture(keyed, TWO_LANES, keyless.settings(), List.of()), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aRetractionThatOutlivesItsLaneDoesNotPlaceTheTable() {
    shard.mark(new Mark.Low(TWO_LANES.only(0), 1, 1, Range.ALL));
    start(capture(TWO_LANES, Format.DEBEZIUM, "c"), false);
    shard.settle();

    assertThat(shard.lane().placement()).isEqualTo(TWO_LANES);
  }

  @Test
  void aRenewedEpochRepairsTheTableAndRepeatsNothing() {
    goLive();
    Cursor confirmed = shard.cursor;
    shard.insert("a");
    shard.cursor = confirmed;
    shard.lineage = new Batch.Lineage(Epochs.renewed(1), 1, 0, 0, 0);
    shard.insert("a");
    heartbeat();
    shard.settle();

    assertThat(values()).containsExactly("a");
    assertThat(shard.lane().earlySeq()).isZero();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aLateWriteThatNoRelayComparedIsAGapAfterTheSourceRestarts() {
    goLive();
    long comparedPos = shard.cursor.pos();
    shard.insert("late");
    shard.lineage = new Batch.Lineage(1, 2, comparedPos, comparedPos, 0);
    heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    assertThat(shard.lane().gap().from()).isEqualTo(comparedPos);
  }

  @Test
  void evenARepeatIsAGapIfItsRelayFoundNoJournalAfterARestart() {
    goLive();
    shard.cursor = Cursor.after(shard.cursor.pos() - 2);
    shard.lineage = new Batch.Lineage(1, 2, 0, 0, 0);
    heartbeat();
    heartbeat();
    // The next relay compares the source with those batches, and finds nothing wrong.
    shard.lineage = new Batch.Lineage(1, 2, shard.cursor.pos(), shard.cursor.pos(), 0);
    heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aGapThatIsSavedHasAlsoBeenReported() {
    Capture capture = capture(PLACEMENT, Format.JSON, "c");
    generation =
        shard.mark(new Mark.Start(capture, 1, Long.MAX_VALUE, false, 0, 0).confirmed(0, true));
    shard.step();
    shard.step();
    heartbeat();
    shard.hurry();

    assertThat(shard.gaps.getLast()).isEqualTo(new LaneProgress.Gap(0, shard.cursor.pos()));
  }

  @Test
  void aCommitInsideATransactionDoesNotVouchForALaneThatHasLostItsTable() {
    goLive();
    shard.insert("a");
    long followedTo = shard.cursor.pos();
    shard.commitAndOpenAnother(batch -> batch.row(1, 1, ~1, null, null), "b");
    shard.patienceMillis = 0;
    shard.step();
    shard.step();
    assertThat(values()).containsExactly("a");

    shard.commitTransaction();
    loseABatch();
    shard.takeOver();
    shard.settle();

    assertThat(shard.lane().eventsTo()).isLessThanOrEqualTo(followedTo);
  }

  @Test
  void aShardThatHasLostItsCheckpointsAndReportsAnnouncesAGap() {
    loseABatch();
    for (int round = 0; round < 2; round++) {
      start(capture(PLACEMENT, Format.JSON, "c"), false);
      heartbeat();
      shard.settle();
    }

    assertThat(shard.gaps.getLast()).isEqualTo(new LaneProgress.Gap(0, generation + 1));
  }

  private void goLive() {
    beginRead();
    finishRead();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  /** The read finds no row, and sees nothing that comes after it. */
  private void beginRead() {
    start(capture(PLACEMENT, Format.JSON, "c"), false);
    heartbeat();
    token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL));
  }

  private void finishReadAfterTakeover() {
    shard.settle();
    shard.takeOver();
    finishRead();
  }

  private void finishRead() {
    List<Staged> nothing = List.of(Staged.NOTHING);
    shard.mark(
        new Mark.High(PLACEMENT, generation, 1, token, Chunk.of(Range.ALL), nothing, false, true));
    shard.settle();
  }

  private void start(Capture capture, boolean written) {
    generation =
        shard.mark(new Mark.Start(capture, shard.lineage.epoch(), Long.MAX_VALUE, written, 0, 0));
  }

  private void heartbeat() {
    shard.mark(new Mark.Heartbeat(new Token(shard.cursor.pos() + 1, List.of()), generation));
  }

  private void restore() {
    shard.lineage = new Batch.Lineage(2, 2, 0, 0, 0);
    shard.cursor = Cursor.after(50);
  }

  private void loseABatch() {
    heartbeat();
    shard.loseJournal();
    heartbeat();
  }

  private List<String> values() {
    return shard.committed.stream().map(Sent::what).toList();
  }

  private static Capture capture(Placement placement, Format format, String columnName) {
    Column column =
        new Column(columnName, "text", Column.Kind.TEXT, Column.Order.NONE, true, List.of());
    Shape shape = new Shape(placement.table(), 1, 1, List.of(column), List.of(), List.of());
    return new Capture(
        shape, placement, new Settings(format, false, false, false, false), List.of());
  }
}
