package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A live table is renamed, written to and dropped before the coordinator sees its new name. */
class RenamedAndUnpublishedTest {
  private static final TableName ASIDE = new TableName("public", "aside");

  private static final Placement NEW = new Placement(ASIDE, "aside", false, List.of(0));

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void startATable(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
  }

  @Test
  void aRenamedTablesNewNameHasTheEvent() {
    renameAndArrive();
    shard.insert("logged");
    dropAndRetire();

    assertThat(lane(NEW).earlySeq()).isEqualTo(1);
    assertThat(shard.gaps).isEmpty();
  }

  @Test
  void aRenamedTablesNewNameHasTheEventOfATruncate() {
    renameAndArrive();
    shard.truncate();
    dropAndRetire();

    assertThat(lane(NEW).earlySeq()).isEqualTo(1);
    assertThat(shard.gaps).isEmpty();
  }

  @Test
  void aRenamedTablesNewNameHasAGapIfTheTableLostItsIdentityFirst() {
    renameAndArrive();
    shard.alter(new Description.Refused(ASIDE, "no identity"));
    // Its writes from here on are not logged.
    dropAndRetire();

    assertThat(lane(NEW).gap()).isNotNull();
  }

  /** As after a move to a closed schema, which the log tells of once more at its commit. */
  @Test
  void aTableThatKeepsItsNewNameLeavesTheGapToThatName() {
    renameAndArrive();
    shard.alter(new Description.Refused(ASIDE, "no grant"));
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.GONE));
    shard.settle();

    assertThat(lane(PLACEMENT).state()).isEqualTo(TableState.RETIRED);
    assertThat(lane(PLACEMENT).gap()).isNull();
  }

  @Test
  void ifTheTriggerFailedItsOldNameHasAGap() {
    assertThatAWriteIsInAGapAfter(() -> shard.alter(Description.Refused.nameless(1, "unknown")));
  }

  @Test
  void aRenamedTablesOldNameHasAGapIfOnlyTheArrivalFailed() {
    rename();

    assertThatAWriteIsInAGapAfter(() -> shard.alter(Description.Refused.nameless(1, "unknown")));
  }

  @Test
  void ifItsTriggersLogNoArrivalItsNewNameHasAGap() {
    rename();
    shard.mark(new Mark.Named(NEW, 1, null, false));
    shard.insert("logged");
    long pos = shard.cursor.pos();
    dropAndRetire();

    assertThat(lane(NEW).gap()).matches(gap -> gap.from() < pos && pos <= gap.to());
  }

  private void assertThatAWriteIsInAGapAfter(Runnable ddl) {
    ddl.run();
    shard.insert("logged");
    long pos = shard.cursor.pos();
    shard.drop();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.GONE));
    shard.settle();

    assertThat(shard.gaps).anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private Shape rename() {
    List<Column> columns = table.capture.shape().columns();
    Shape renamed = new Shape(ASIDE, 1, 1, columns, List.of(), List.of());
    shard.rewrite(renamed);
    return renamed;
  }

  private void renameAndArrive() {
    Capture capture = new Capture(rename(), NEW, table.capture.settings(), List.of());
    shard.mark(new Mark.Created(capture, false, true, false, null));
  }

  private void dropAndRetire() {
    shard.drop();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, false, Cause.GONE));
    shard.mark(new Mark.Retire(NEW, Long.MAX_VALUE, false, Cause.GONE));
    shard.settle();
    assertThat(List.of(lane(PLACEMENT), lane(NEW)))
        .allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  private LaneProgress lane(Placement table) {
    return shard.lanes().stream()
        .filter(lane -> lane.placement().equals(table))
        .findFirst()
        .orElseThrow();
  }
}
