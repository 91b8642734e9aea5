package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Tombstone;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source or Kafka has gone back in time, and a merger learns of it from the journal. */
class OtherHistoryTest {
  private static final long OPENED_POS = 600;
  private static final Tombstone TOMBSTONE =
      Tombstone.of(PLACEMENT, List.of(1L)).raised(0, 4, 0, false).lastSeenIn(1);

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aSlotThatWasConfirmedBeyondTheJournalMakesSeqJumpAboveAllThatWasEmitted() {
    table.goLive();
    shard.insert("kept");
    relayFrom(500, 1, 500);
    shard.insert("perhaps emitted before");
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept", "truncate");
    Sent truncate = shard.committed.getLast();
    assertThat(truncate.seq()).isGreaterThan(1_000_000_000);
    assertThat(truncate.pos()).isGreaterThan(OPENED_POS);
  }

  @Test
  void soDoesARestoredSourceWhichCannotShowWhetherKafkaWentBackToo() {
    table.goLive();
    shard.insert("kept");
    table.restore();
    table.heartbeat();
    shard.settle();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.committed.getLast().seq()).isGreaterThan(1_000_000_000);
  }

  @Test
  @KnownIssue(
      "with the source and Kafka both restored, a table that is not emptied at once reuses seqs")
  void soItDoesInATableThatKeepsItsRowsUntilItsCopy() {
    Capture plain = table.capture;
    table.capture =
        new Capture(plain.shape(), PLACEMENT, plain.settings().withKeepOnDrop(true), List.of());
    table.goLive();
    shard.insert("kept");
    table.restore();
    table.heartbeat();
    table.goLive();

    assertThat(shard.committed.getLast().seq()).isGreaterThan(1_000_000_000);
  }

  @Test
  void aTakeoverInsideTheTransactionAfterARestoreIsNoLoss() {
    commitPartOfATransactionAfterARestore();
    shard.takeOver();
    shard.commitTransaction();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.lane().seq()).isEqualTo(shard.committed.getLast().seq());
    assertThat(shard.lane().earlySeq()).isZero();
  }

  @Test
  void aLossThereClearsTheJumpOfAFastClock() {
    shard.clockErrorMillis = 7_200_000;
    commitPartOfATransactionAfterARestore();
    shard.clockErrorMillis = 0;
    shard.commitTransaction();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("kept", "truncate", "truncate");
    assertThat(shard.committed).extracting(Sent::seq).isSorted().doesNotHaveDuplicates();
  }

  private void commitPartOfATransactionAfterARestore() {
    table.goLive();
    shard.insert("kept");
    shard.settle();
    shard.patienceMillis = 5000;
    table.restore();
    shard.insertAndOpenAnother("a");
    shard.settle();
    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  void aRecordThatMayOnceHaveHadASuccessorIsNotSentAsTheLast() {
    table.goLive();
    shard.insertWithoutCommit("held");
    relayFrom(500, 1, 500);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("truncate");
  }

  @Test
  void norIfTheCatalogWasLostToo() {
    table.goLive();
    shard.insertWithoutCommit("held");
    shard.lineage = new Batch.Lineage(Epochs.renewed(1), 1, 0, 0, 0, 0, 0, OPENED_POS, 500);
    shard.cursor = Cursor.after(500);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("truncate");
  }

  /**
   * The merger goes on from a former relay's late batch, and the rest of the loss lies above it.
   */
  @Test
  void oneLossOfTheJournalCostsOneTruncate() {
    table.goLive();
    table.loseABatch();
    shard.settle();
    long latePos = shard.cursor.pos();
    relayFrom(500, 1, 500);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("truncate");
    assertThat(shard.gaps).anyMatch(gap -> gap.from() <= latePos && gap.to() >= 500);
  }

  @Test
  void aGapThatWasReportedOutlastsTheJournal() {
    table.goLive();
    table.loseABatch();
    shard.settle();
    table.heartbeat();
    shard.hurry();
    table.start(table.capture, false);
    shard.hurry();
    assertThat(shard.lane().gap().to()).isEqualTo(table.generation);
    shard.loseJournal();
    shard.takeOver();
    shard.settle();
    table.heartbeat();
    shard.settle();

    assertThat(shard.gaps).map(LaneProgress.Gap::to).isSorted();
  }

  @Test
  void butALaterOwnerCannotKnowThatKafkaWasNotRestored() {
    table.goLive();
    table.loseABatch();
    shard.settle();
    shard.takeOver();
    relayFrom(500, 1, 500);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("truncate", "truncate");
  }

  @Test
  void aSlotThatWasMadeBeyondTheJournalIsOnlyAGap() {
    table.goLive();
    shard.insert("kept");
    relayFrom(500, 1, shard.cursor.pos());
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().gap().to()).isEqualTo(500);
  }

  @Test
  void aNewPipelineIgnoresTheMarksThatAnEarlierOneLeftInTheLog() {
    relayFrom(500, 1, 500);
    table.beginRead();
    table.finishRead();
    shard.insert("of the earlier one");
    passTheRelaysStart();
    shard.mark(new Mark.Watch(PLACEMENT, 1));
    shard.settle();

    assertThat(table.values()).isEmpty();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void posDoesNotFallAtAnEpochWhoseSlotIsBehindTheOutput() {
    table.goLive();
    shard.insert("kept");
    relayFrom(50, 2, 0);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.committed).map(Sent::pos).isSorted();
  }

  @Test
  void theGapOfANewEpochHoldsTheCommitsFromBeforeItsSlot() {
    table.goLive();
    table.restore();
    table.goLive();

    assertThat(shard.lane().gap().from()).isZero();
  }

  @Test
  void aForgottenTableThatARestoreBringsBackBeginsWithATruncate() {
    table.restore();
    shard.mark(new Mark.Revive(TOMBSTONE));
    table.goLive();

    assertThat(shard.committed).map(Sent::seq, Sent::what).containsExactly(tuple(5L, "truncate"));
  }

  @Test
  void soDoesOneThatWasAboutToStartAgain() {
    shard.mark(new Mark.Revive(TOMBSTONE));
    table.restore();
    table.goLive();

    assertThat(shard.committed).map(Sent::seq, Sent::what).containsExactly(tuple(5L, "truncate"));
  }

  @Test
  void aNameThatComesBackInTheSameHistoryNeedsNoTruncate() {
    shard.mark(new Mark.Revive(TOMBSTONE));
    table.goLive();

    assertThat(table.values()).isEmpty();
  }

  @Test
  void posDoesNotFallWhenOnlyTheJournalIsLeft() {
    table.goLive();
    shard.insert("kept");
    shard.settle();
    shard.loseCheckpoints();
    // All that the other topics still tell is that the shard has run.
    shard.commit(new byte[0], null, ShardProgress.none(0));
    shard.takeOver();
    table.beginRead();
    table.finishRead();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.committed).map(Sent::pos).isSorted();
  }

  @Test
  void theGapAfterLostCheckpointsReachesBackToAForkInTheJournal() {
    table.goLive();
    long forkPos = shard.cursor.pos();
    shard.insert("undone");
    shard.settle();
    // As the merger trims it.
    shard.loseJournal();
    shard.lineage = new Batch.Lineage(1, 2, 0, shard.cursor.pos(), 0, 2, forkPos);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();
    table.goLive();

    assertThat(shard.lane().gap().from()).isEqualTo(forkPos);
  }

  @Test
  void aJumpAfterAFastClockClearsOneThatNoReportHasCounted() {
    table.goLive();
    shard.clockErrorMillis = 7_200_000;
    table.loseABatch();
    shard.settle();
    shard.clockErrorMillis = 0;
    shard.patienceMillis = 5000;
    for (int loss = 0; loss < 2; loss++) {
      shard.loseCheckpoints();
      shard.takeOver();
      shard.insertAndOpenAnother("a");
      shard.settle();
      shard.commitTransaction();
    }

    assertThat(shard.committed).hasSize(3);
    assertThat(shard.committed.get(2).seq() - shard.committed.get(1).seq())
        .isGreaterThan(1_000_000);
  }

  /** The relay found the shard's head below the fork, and passes over the log for another shard. */
  @Test
  void theGapOfAFailoverCoversAWriteThatLandedAfterItsRelayHadLooked() {
    table.goLive();
    long headPos = shard.cursor.pos();
    shard.insert("late, and undone");
    shard.lineage = new Batch.Lineage(1, 2, 0, headPos, 0, 2, 0);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().gap().from()).isEqualTo(headPos);
  }

  private void relayFrom(long pos, int epoch, long journaledPos) {
    shard.lineage = new Batch.Lineage(epoch, epoch, 0, 0, 0, 0, 0, OPENED_POS, journaledPos);
    shard.cursor = Cursor.after(pos);
  }

  private void passTheRelaysStart() {
    while (shard.cursor.pos() <= OPENED_POS) {
      table.heartbeat();
    }
    shard.settle();
  }
}
