package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that exist only downstream, as their table was excluded, or dropped under "keep". */
class KeptRowsTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore", "journal", "checkpoints"})
  void aRetiredTableIsEmptiedOnlyWhenItIsCopiedAgain(String loss) {
    table.goLive();
    shard.insert("kept");
    retireKeepingRows();
    switch (loss) {
      case "restore" -> table.restore();
      case "journal" -> table.loseABatch();
      default -> {
        shard.loseCheckpoints();
        shard.takeOver();
      }
    }
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(List.of(shard.lane().firstSeq(), shard.lane().seq())).containsOnly(1L);

    shard.takeOver();
    table.goLive();
    shard.insert("new");
    shard.settle();
    assertThat(table.values()).containsExactly("kept", "truncate", "new");
    assertThat(shard.committed.get(1).seq() == 2).isEqualTo(loss.equals("restore"));
  }

  @Test
  void aTableThatTheRestoredSourceLacksKeepsItsRowsIfADropWould() {
    goLiveKeepingRows();
    table.restore();
    table.heartbeat();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  /** The coordinator takes the table for renamed if another has its id in the new history. */
  @Test
  void itDoesSoEvenIfItsIdNowMeansAnotherTable() {
    goLiveKeepingRows();
    table.restore();
    table.heartbeat();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, true));
    shard.settle();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesADebeziumTable(boolean otherIsAltered) {
    goLiveKeepingRows(Format.DEBEZIUM);
    table.restore();
    table.heartbeat();
    if (otherIsAltered) {
      rename();
    }
    shard.settle();
    shard.takeOver();
    retireAsRenamed();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().digest().rows()).isOne();
  }

  @Test
  @KnownIssue("only the checkpoints say that a kept debezium table's id may be another's")
  void aDebeziumTableKeepsThemThoughTheCheckpointsAreLostAfterTheRestore() {
    goLiveKeepingRows(Format.DEBEZIUM);
    table.restore();
    table.heartbeat();
    shard.settle();
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    retireAsRenamed();

    assertThat(shard.lane().retracting()).isFalse();
  }

  @Test
  void anIdCountsAgainOnceTheTableHasStartedInTheNewHistory() {
    goLiveKeepingRows(Format.DEBEZIUM);
    table.restore();
    table.heartbeat();
    table.beginRead();
    retireAsRenamed();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop", "rename", "truncate", "truncate and unpublish"})
  void aTableThatIsLeftOutStillGetsTheDeletesThatItOwes(String cause) {
    goLiveInDebezium();
    switch (cause) {
      case "drop" -> shard.drop();
      case "rename" -> rename();
      default -> shard.truncate();
    }
    if (cause.endsWith("unpublish")) {
      shard.mark(new Mark.Refuse(PLACEMENT, Long.MAX_VALUE, "it is not published", true));
    }
    retireKeepingRows();
    assertThat(shard.lane().retracting()).isTrue();

    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    retireKeepingRows();
    assertThat(shard.lane().retracting()).as("after a gap has cut them short").isTrue();
  }

  @Test
  @KnownIssue("a table that is left out is retired though its deletes have failed")
  void itIsNotRetiredInSilenceIfThoseDeletesFail() {
    goLiveInDebezium();
    shard.drop();
    retireKeepingRows();
    shard.mark(new Mark.OutputLost(PLACEMENT, shard.lane().generation()));
    shard.settle();
    retireKeepingRows();

    assertThat(shard.lane().error()).isNotNull();
  }

  @Test
  void itOwesNoneForAKeptDrop() {
    goLiveKeepingRows();
    shard.drop();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForARenameThatFollowsItsRetirementOrARestore(boolean restored) {
    goLiveInDebezium();
    if (restored) {
      table.restore();
    } else {
      retireKeepingRows();
    }
    rename();
    retireKeepingRows();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "replay", "checkpoints"})
  void aDropThatKafkaLosesKeepsTheRows(String loss) {
    goLiveKeepingRows();
    table.heartbeat();
    shard.hurry();
    shard.insert("unsaved");
    for (int round = 0; round < 3; round++) {
      shard.hurry();
    }
    assertThat(shard.lane().seq()).isEqualTo(2);
    shard.drop();
    shard.loseJournal();
    if (loss.equals("checkpoints")) {
      shard.loseCheckpoints();
    }
    if (!loss.equals("journal")) {
      shard.takeOver();
    }
    table.heartbeat();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept", "unsaved");
    assertThat(shard.lane().seq()).isEqualTo(2);
    assertThat(shard.lane().digest().rows()).isEqualTo(2);

    table.goLive();

    assertThat(table.values()).containsExactly("kept", "unsaved", "truncate");
    assertThat(shard.committed.getLast().seq()).isGreaterThan(1_000_000);
  }

  @Test
  void aResnapshotOfATableWhoseDropWasLostKeepsTheRows() {
    goLiveKeepingRows();
    table.loseABatch();
    shard.mark(new Mark.Resnapshot(PLACEMENT));
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  @KnownIssue("a restore empties a table that was left out or given keep in the same stop")
  void aTableThatIsLeftOutInTheStopForARestoreKeepsItsRows() {
    table.goLive();
    shard.insert("kept");
    shard.settle();
    table.restore();
    table.heartbeat();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  @KnownIssue("a table is emptied if Kafka loses its retirement")
  void soDoesOneWhoseRetirementKafkaLoses() {
    table.goLive();
    shard.insert("kept");
    shard.settle();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false));
    table.loseABatch();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  /** After a restore of Kafka, consumers hold the rows that it has lost. */
  @Test
  @KnownIssue("a kept table gets a truncate if Kafka loses all of its rows and its drop")
  void aKeptTableWhoseRowsKafkaLosesGetsNoTruncate() {
    Settings keep = table.capture.settings().withKeepOnDrop(true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("lost");
    loseTheDrop();

    assertThat(table.values()).doesNotContain("truncate");
  }

  @Test
  void aRestoredTableIsStillEmptiedBeforeItsNewCopy() {
    goLiveKeepingRows();
    table.restore();
    table.goLive();

    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  void aNamesakeUsesNoSeqThatTheLastReportHadMissed() {
    loseTheDropAfterAnUnreportedPart();
    Tombstone dead = Tombstone.of(PLACEMENT, List.of(1L)).raised(0, shard.lane().seq(), 0, true);
    shard.mark(new Mark.Forget(dead));
    shard.mark(new Mark.Revive(dead));
    table.start(table.capture, false);
    shard.settle();
    table.goLive();

    assertThat(table.values()).containsExactly("kept", "part", "truncate");
    assertThat(shard.committed).map(Sent::seq).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aFailedNamesakesReportsCountTheKeptRows() {
    goLiveKeepingRows();
    shard.drop();
    retireKeepingRows();
    Tombstone dead = shard.lane().raise(Tombstone.of(PLACEMENT, List.of(1L)));
    shard.mark(new Mark.Forget(dead));
    shard.mark(new Mark.Revive(dead));
    shard.mark(new Mark.Refuse(PLACEMENT, Long.MAX_VALUE, "it has no replica identity", true));
    shard.settle();

    assertThat(shard.lane().firstSeq()).isOne();
    assertThat(shard.lane().digest().rows()).isOne();

    shard.takeOver();
    table.goLive();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.lane().digest().rows()).isZero();
  }

  @Test
  @KnownIssue("a tombstone of 0.4.0 does not say what the kept rows add up to")
  void alsoIfAnEarlierReleaseForgotTheirTable() {
    goLiveKeepingRows();
    shard.drop();
    retireKeepingRows();
    Tombstone dead = new Tombstone(PLACEMENT, List.of(1L), List.of(1L), List.of(0L), true);
    shard.mark(new Mark.Forget(dead));
    shard.mark(new Mark.Revive(dead));
    shard.settle();

    assertThat(shard.lane().firstSeq()).isOne();
  }

  @Test
  void aNamesakeWithNoTruncateCountsFromItsStart() {
    goLiveKeepingRows();
    shard.drop();
    retireKeepingRows();
    Tombstone dead = shard.lane().raise(Tombstone.of(PLACEMENT, List.of(1L)));
    shard.mark(new Mark.Forget(dead));
    shard.mark(new Mark.Revive(dead));
    table.capture = ScriptedTable.capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();

    assertThat(shard.lane().firstSeq()).isEqualTo(2).isEqualTo(shard.lane().freshSeq());
    assertThat(shard.lane().digest().rows()).isZero();
  }

  @Test
  void theLastReportOfSuchATableAddsUp() {
    goLiveKeepingRows();
    table.heartbeat();
    shard.hurry();
    shard.insert("last");
    shard.hurry();
    loseTheDrop();

    assertThat(shard.lane().digest().rows()).isEqualTo(2);
  }

  @Test
  @KnownIssue("a kept table's last report lacks the committed part of a transaction that is lost")
  void soItDoesIfTheLossCutsATransactionShort() {
    loseTheDropAfterAnUnreportedPart();

    assertThat(shard.lane().digest().rows()).isEqualTo(2);
  }

  private void loseTheDropAfterAnUnreportedPart() {
    goLiveKeepingRows();
    shard.patienceMillis = 0;
    shard.insertWithoutCommit("part");
    shard.insertWithoutCommit("held back");
    shard.settle();
    shard.commitTransaction();
    loseTheDrop();
  }

  private void loseTheDrop() {
    shard.drop();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    retireKeepingRows();
  }

  @Test
  void aDropInAGapKeepsADebeziumTablesRowsFromItsNamesake() {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    assertThat(shard.lane().firstSeq()).isEqualTo(2);
  }

  @Test
  @KnownIssue("a kept debezium table's swap passes for a drop if its rename is not logged")
  void aSwapInAGapIsRepairedThoughTheOldTableIsGone() {
    goLiveKeepingRows(Format.DEBEZIUM);
    // The rename lies in this gap.
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aRenameCountsBetweenTwoGapsAndAcrossATakeover() {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    rename();
    shard.settle();
    shard.takeOver();
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(shard.lane().firstSeq()).isEqualTo(1);
  }

  @Test
  void aNamesakeThatComesAtOnceBeginsWithATruncateToo() {
    goLiveKeepingRows();
    shard.drop();
    startANamesake();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void aDropThatPrecedesTheStartMarkObeysTheNewSetting() {
    table.goLive();
    shard.insert("kept");
    Description drop = new Description.Dropped(List.of(PLACEMENT.table()), List.of());
    shard.commitAndOpenAnother(batch -> batch.altered(1, 1, drop, false), "another table's");
    shard.commitTransaction();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().keepsOnDrop()).isTrue();
  }

  @Test
  void soDoesOneWhoseKeepHasBeenUndone() {
    goLiveKeepingRows();
    Description drop = new Description.Dropped(List.of(), List.of(PLACEMENT.table()));
    shard.commitAndOpenAnother(batch -> batch.altered(1, 1, drop, false), "another table's");
    shard.commitTransaction();
    shard.settle();

    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  void aRewriteJustBeforeADropKeepsTheRows() {
    goLiveKeepingRows();
    shard.rewrite(table.capture.shape());
    shard.drop();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  void rewrittenRowsStayWhileTheyAreRepaired() {
    goLiveKeepingRows();
    shard.rewrite(table.capture.shape());
    table.beginRead();
    shard.settle();
    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    shard.drop();
    shard.settle();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  void rowsOfOtherColumnsStayUntilTheNewCopyStarts() {
    changeAColumn();
    shard.insert("early");
    shard.settle();
    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.earlyChanges).isEqualTo(1);

    table.goLive();
    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  @KnownIssue("a kept table that is dropped during the copy of its new columns has been emptied")
  void theyOutlastADropDuringThatCopy() {
    changeAColumn();
    table.beginRead();
    shard.drop();
    shard.settle();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  void aRenameEmptiesTheTableAtOnce() {
    changeAColumn();
    rename();
    shard.settle();

    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  /** A consumer that reads aborted records too has seen the first. */
  @Test
  void aTruncateThatKafkaLosesLeavesItsSeqUnused() {
    goLiveKeepingRows();
    table.loseABatch();
    shard.settle();
    table.start(table.capture, false);
    shard.step();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    table.goLive();

    assertThat(shard.sent).map(Sent::what).containsExactly("kept", "truncate", "truncate");
    assertThat(shard.sent).map(Sent::seq).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncate", "truncate after a gap", "rename"})
  void aDropDoesNotKeepRowsThatAwaitTheirDeletes(String cause) {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.cursor = Cursor.after(shard.cursor.pos() + (cause.endsWith("gap") ? 10 : 0));
    if (cause.equals("rename")) {
      rename();
    } else {
      shard.truncate();
    }
    shard.settle();
    shard.takeOver();
    shard.drop();
    retireAsDropped();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().digest().rows()).isEqualTo(1);
  }

  @Test
  void norDoesANamesakeLeaveThem() {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.truncate();
    shard.drop();
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(shard.lane().firstSeq()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "false,false,truncate",
    "false,true,truncate",
    "true,false,truncate",
    "true,true,kept"
  })
  void aRenameAfterALossCountsUnlessItsIdMayBeAnothers(
      boolean restored, boolean exists, String last) {
    goLiveKeepingRows();
    if (restored) {
      table.restore();
    } else {
      table.loseABatch();
    }
    rename();
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, exists, listedAfter));
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(table.values()).last().isEqualTo(last);
  }

  @Test
  void aTableThatIsLiveAgainAfterATruncateKeepsItsRows() {
    goLiveKeepingRows();
    shard.truncate();
    shard.insert("later");
    shard.drop();
    retireAsDropped();

    assertThat(table.values()).containsExactly("kept", "truncate", "later");
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void aLiveTableIsWholeThoughItsDropIsNotLogged() {
    goLiveKeepingRows();
    retireAsDropped();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "gap"})
  void aTableThatWasNotLiveAtItsDropIsReportedAsIncomplete(String cause) {
    if (cause.equals("copy")) {
      dropWithAnEarlyRow();
    } else {
      goLiveKeepingRows();
      shard.cursor = Cursor.after(shard.cursor.pos() + 10);
      retireAsDropped();
    }
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).contains("may be incomplete");

    table.goLive();
    shard.drop();
    retireAsDropped();
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  @KnownIssue("a kept table's topic lacks the changes that awaited a copy when it was dropped")
  void earlyChangesReachTheTopicOfADroppedTable() {
    dropWithAnEarlyRow();

    assertThat(table.values()).containsExactly("kept", "early");
  }

  private void dropWithAnEarlyRow() {
    goLiveKeepingRows();
    shard.rewrite(table.capture.shape());
    shard.insert("early");
    shard.drop();
    retireAsDropped();
  }

  /** As the coordinator does for a table that the source no longer lists. */
  private void retireAsDropped() {
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false, listedAfter));
    shard.settle();
  }

  /** As it does for a kept one, if another name has its id. */
  private void retireAsRenamed() {
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, true, listedAfter, true));
    shard.settle();
  }

  private void goLiveInDebezium() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();
    shard.insert("row");
    shard.settle();
  }

  private void retireKeepingRows() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false));
    shard.settle();
  }

  private void changeAColumn() {
    goLiveKeepingRows();
    List<Column> columns = capture(PLACEMENT, Format.JSON, "other").shape().columns();
    table.capture = capture(PLACEMENT, table.capture.settings(), columns, List.of());
    shard.rewrite(table.capture.shape());
  }

  private void rename() {
    List<Column> columns = table.capture.shape().columns();
    shard.rewrite(new Shape(new TableName("public", "aside"), 1, 1, columns, List.of(), List.of()));
  }

  /** The coordinator has found the first table gone. */
  private void startANamesake() {
    Shape old = table.capture.shape();
    Shape shape = new Shape(old.name(), 2, 1, old.columns(), List.of(), List.of());
    Capture namesake = new Capture(shape, PLACEMENT, table.capture.settings(), List.of());
    shard.mark(
        new Mark.Start(
            namesake, shard.lineage.epoch(), Long.MAX_VALUE, true, 0, 0, 0, true, true, 0));
    shard.settle();
  }

  private void goLiveKeepingRows() {
    goLiveKeepingRows(Format.JSON);
  }

  private void goLiveKeepingRows(Format format) {
    Settings keep = new Settings(format, false, false, false, false, false, true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("kept");
    shard.settle();
  }
}
