package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table's rows are rewritten while it is not being logged. */
class UnannouncedRewriteTest {
  private ScriptedShard shard;
  private ScriptedTable table;
  private long publishing = 1;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aTableThatIsToStopDoesSoBeforeItsRepair() {
    restartAfter(true, 2);

    assertThat(shard.lane().error()).contains("on_schema_change");
    assertThat(table.values()).containsExactly("old");

    shard.mark(new Mark.Resnapshot(PLACEMENT));
    table.start(table.capture, true);
    fingerprint(2);
    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aTableThatIsToStopDoesSoIfAnotherTableHasTakenItsName() {
    failAndWait(true);
    Shape old = table.capture.shape();
    Shape other = new Shape(old.name(), 2, old.layout(), old.columns(), old.key(), old.indexes());

    table.start(new Capture(other, PLACEMENT, table.capture.settings(), List.of()), true);
    fingerprint(2, 1);

    assertThat(shard.lane().error()).contains("on_schema_change");
    assertThat(table.values()).containsExactly("old");
  }

  @Test
  void aTableThatIsToStopIsRepairedIfNothingWasRewritten() {
    restartAfter(true, 1);

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void aTableThatIsToStopDoesSoIfItIsPublishedAgainUnannounced() {
    restartAfter(true, 1);

    publishing++;
    fingerprint(1);

    assertThat(shard.lane().error()).contains("on_schema_change");
  }

  @Test
  void anyOtherTableIsRepaired() {
    restartAfter(false, 2);

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(table.values()).containsExactly("old");
  }

  @Test
  void aResnapshotThatCouldNotStartApprovesNoLaterChange() {
    restartAfter(true, 1);
    shard.mark(new Mark.Resnapshot(PLACEMENT));
    shard.mark(new Mark.Refuse(PLACEMENT, Long.MAX_VALUE, "no identity", true));
    startWithOtherColumns();

    assertThat(shard.lane().error()).contains("on_schema_change");
    assertThat(table.values()).containsExactly("old");
  }

  private void startWithOtherColumns() {
    var renamed = List.of(Samples.column("other", "text"));
    table.start(capture(PLACEMENT, table.capture.settings(), renamed, List.of()), true);
    shard.settle();
  }

  private void restartAfter(boolean stop, long file) {
    failAndWait(stop);
    table.start(table.capture, true);
    fingerprint(file);
  }

  private void failAndWait(boolean stop) {
    Settings settings = Fixtures.settings(Format.JSON, stop, false, false, false);
    table.capture = capture(PLACEMENT, settings, table.capture.shape().columns(), List.of());
    table.goLive();
    shard.insert("old");
    fingerprint(1);
    shard.mark(new Mark.Refuse(PLACEMENT, Long.MAX_VALUE, "no identity", true));
    publishing++;
  }

  private void fingerprint(long file) {
    fingerprint(1, file);
  }

  private void fingerprint(long relation, long file) {
    var column = new Fingerprint.Field(1, file, false, 0);
    var now = new Fingerprint(relation, file, 0, List.of(column), List.of(), List.of(), publishing);
    shard.mark(new Mark.Heartbeat(table.token, 0, List.of(now), null));
    shard.settle();
  }
}
