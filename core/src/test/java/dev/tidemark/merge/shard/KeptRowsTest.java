package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
  @ValueSource(strings = {"rename", "truncate", "truncate and unpublish"})
  void aTableThatIsLeftOutStillGetsTheDeletesThatItOwes(String cause) {
    goLiveInDebezium();
    switch (cause) {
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
  void itIsNotRetiredInSilenceIfThoseDeletesFail() {
    Placement shared = new Placement(PLACEMENT.table(), PLACEMENT.topic(), true, List.of(0));
    table.capture = capture(shared, Format.DEBEZIUM, "c");
    shard.mark(new Mark.Watch(shared, 1));
    table.goLive();
    shard.insert("row");
    shard.drop();
    retireEmptied();
    shard.mark(new Mark.OutputLost(PLACEMENT, shard.lane().generation()));
    shard.settle();
    retireKeepingRows();

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).endsWith("resnapshot --fresh --emptied");

    shard.mark(Fixtures.freshCopy(PLACEMENT, 0, true));
    retireEmptied();
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void inATopicOfItsOwnATruncateTakesThePlaceOfThoseDeletes() {
    goLiveInDebezium();
    shard.drop();
    retireEmptied();
    shard.mark(new Mark.OutputLost(PLACEMENT, shard.lane().generation()));
    retireKeepingRows();

    assertThat(table.values()).containsExactly("row", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void itOwesNoneForAKeptDrop() {
    goLiveKeepingRows();
    shard.drop();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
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
  void aDropInAGapKeepsADebeziumTablesRowsFromItsNamesake() {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    shard.mark(new Mark.Resnapshot(PLACEMENT, true));
    startANamesake();
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    assertThat(shard.lane().firstSeq()).isEqualTo(2);
  }

  @Test
  @KnownIssue("a gap hides whether the old table was dropped or swapped out")
  void thatNamesakeNeedsNoOperator() {
    goLiveKeepingRows(Format.DEBEZIUM);
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();

    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void aSwapInAGapIsRepairedThoughTheOldTableIsGone() {
    goLiveKeepingRows(Format.DEBEZIUM);
    // The rename lies in this gap.
    shard.cursor = Cursor.after(shard.cursor.pos() + 10);
    startANamesake();
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(table.values()).containsExactly("kept");

    shard.mark(new Mark.Resnapshot(PLACEMENT));
    startANamesake();
    assertThat(shard.lane().state()).as("a plain resnapshot").isEqualTo(TableState.FAILED);

    shard.mark(new Mark.Resnapshot(PLACEMENT, false));
    startANamesake();
    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(shard.lane().frozen().digest().rows()).isOne();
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
    shard.drop();
    retireAsDropped();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().keepsOnDrop()).isTrue();
  }

  @Test
  void soDoesOneWhoseKeepHasBeenUndone() {
    goLiveKeepingRows();
    shard.drop();
    retireEmptied();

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
  void aRepairThatIsCutOffEndsAtAScanThatSubtractedNothing() {
    goLiveKeepingRows();
    shard.rewrite(table.capture.shape());
    table.beginRead();
    shard.mark(
        new Mark.Scanned(PLACEMENT, table.generation, 1, table.token, 1, List.of(), false, false));
    shard.drop();
    List<Staged> none = List.of(Staged.NOTHING);
    shard.mark(
        new Mark.High(
            PLACEMENT, table.generation, 1, table.token, Chunk.of(Range.ALL), none, false, false));
    retireAsDropped();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void rowsOfOtherColumnsStayUntilTheNewCopyIsRead() {
    changeAColumn();
    shard.insert("early");
    shard.settle();
    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.earlyChanges).isEqualTo(1);

    table.goLive();
    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @Test
  void theyOutlastADropDuringThatCopy() {
    changeAColumn();
    table.beginRead();
    shard.drop();
    shard.settle();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  void aCopyThatHasEmptiedItsTableEndsThoughThatIsDropped() {
    changeAColumn();
    table.beginRead();
    shard.mark(
        new Mark.Scanned(PLACEMENT, table.generation, 1, table.token, 1, List.of(), false, false));
    shard.insert("late");
    shard.drop();
    retireAsDropped();
    assertThat(table.values()).containsExactly("kept", "truncate");

    table.finishReadAfterTakeover();
    retireAsDropped();
    assertThat(table.values()).containsExactly("kept", "truncate", "late");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void inDebeziumTheDeletesWaitForTheScanAndItsRowsForThem() {
    changeAColumn(Format.DEBEZIUM);
    table.beginRead();
    shard.settle();
    assertThat(shard.lane().retracting()).isFalse();

    long deleting =
        shard.mark(
            new Mark.Scanned(
                PLACEMENT, table.generation, 1, table.token, 1, List.of(), false, false));
    shard.insert("late");
    shard.drop();
    retireAsDropped();
    assertThat(shard.lane().retracting()).isTrue();

    shard.takeOver();
    shard.mark(new Mark.Low(PLACEMENT, deleting, 2, Range.ALL));
    List<Staged> none = List.of(Staged.NOTHING);
    shard.mark(
        new Mark.High(PLACEMENT, deleting, 2, table.token, Chunk.of(Range.ALL), none, true, true));
    table.finishRead();
    retireAsDropped();
    assertThat(table.values()).containsExactly("kept", "late");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void rowsThatAreCopiedAfterTheDropAreKnownToBeKept() {
    Settings keep = Fixtures.settings(Format.DEBEZIUM, false, false, false, false, false, true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of());
    table.beginRead();
    shard.mark(
        new Mark.Scanned(PLACEMENT, table.generation, 1, table.token, 1, List.of(), false, false));
    shard.drop();
    Chunk part = new Chunk(Range.ALL, 0, 1000);
    List<Staged> none = List.of(Staged.NOTHING);
    shard.mark(
        new Mark.High(PLACEMENT, table.generation, 1, table.token, part, none, false, false));
    shard.mark(new Mark.GiveUp(PLACEMENT, 1));
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void aRenamedTableIsEmptiedByItsRetirementWhateverThatSays() {
    changeAColumn();
    rename();
    shard.settle();
    assertThat(table.values()).containsExactly("kept");

    retireAsDropped();
    assertThat(table.values()).containsExactly("kept", "truncate");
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

  @Test
  @KnownIssue("a kept table's topic lacks the changes that awaited a copy when it was dropped")
  void earlyChangesReachTheTopicOfADroppedTable() {
    dropWithAnEarlyRow();

    assertThat(table.values()).containsExactly("kept", "early");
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
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).contains("may be incomplete");

    table.beginRead();
    shard.settle();
    assertThat(shard.lane().error()).isNull();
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

  private void retireEmptied() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, true));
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
    changeAColumn(Format.JSON);
  }

  private void changeAColumn(Format format) {
    goLiveKeepingRows(format);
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
    Settings keep = Fixtures.settings(format, false, false, false, false, false, true);
    table.capture = capture(PLACEMENT, keep, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("kept");
    shard.settle();
  }
}
