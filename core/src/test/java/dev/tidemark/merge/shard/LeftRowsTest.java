package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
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

/**
 * Rows that exist only downstream, as their table was excluded, or an earlier release has kept
 * them.
 */
class LeftRowsTest {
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
  void aLeftOutTableIsNotRetiredInSilenceIfItsDeletesFail() {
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
  void aLeftOutTableOwesNoDeletesForAKeptDrop() {
    goLiveWithARow();
    shard.drop();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  void aFailedNamesakesReportsCountTheKeptRows() {
    goLiveWithARow();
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
  void aRenameCountsBetweenTwoGapsAndAcrossATakeover() {
    goLiveWithARow(Format.DEBEZIUM);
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
    goLiveWithARow();
    shard.drop();
    startANamesake();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void aRenamedTableIsEmptiedByItsRetirementWhateverThatSays() {
    goLiveWithARow();
    rename();
    shard.settle();
    assertThat(table.values()).containsExactly("kept");

    retireAsDropped();
    assertThat(table.values()).containsExactly("kept", "truncate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncate", "truncate after a gap", "rename"})
  void aDropDoesNotKeepRowsThatAwaitTheirDeletes(String cause) {
    goLiveWithARow(Format.DEBEZIUM);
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
  void aNamesakeDoesNotLeaveRowsThatAwaitTheirDeletes() {
    goLiveWithARow(Format.DEBEZIUM);
    shard.truncate();
    shard.drop();
    startANamesake();

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(shard.lane().firstSeq()).isEqualTo(1);
  }

  @Test
  void aTableThatIsLiveAgainAfterATruncateKeepsItsRows() {
    goLiveWithARow();
    shard.truncate();
    shard.insert("later");
    shard.drop();
    retireAsDropped();

    assertThat(table.values()).containsExactly("kept", "truncate", "later");
    assertThat(shard.lane().error()).isNull();
  }

  @Test
  void aLiveTableIsWholeThoughItsDropIsNotLogged() {
    goLiveWithARow();
    retireAsDropped();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error()).isNull();
  }

  /** As the coordinator does for a table that the source no longer lists. */
  private void retireAsDropped() {
    Token listedAfter = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.KEPT, listedAfter));
    shard.settle();
  }

  private void retireEmptied() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
    shard.settle();
  }

  private void goLiveInDebezium() {
    table.capture = capture(PLACEMENT, Format.DEBEZIUM, "c");
    table.goLive();
    shard.insert("row");
    shard.settle();
  }

  private void retireKeepingRows() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.KEPT));
    shard.settle();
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

  private void goLiveWithARow() {
    goLiveWithARow(Format.JSON);
  }

  private void goLiveWithARow(Format format) {
    Settings plain = Settings.of(format);
    table.capture = capture(PLACEMENT, plain, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("kept");
    shard.settle();
  }
}
