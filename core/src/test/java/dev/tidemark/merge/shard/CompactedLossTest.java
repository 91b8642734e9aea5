package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kafka loses records of a compacted table, and those that are left still add up to its digest. So
 * a reader finds nothing wrong, though a consumer may hold a row that the topic does not show.
 */
class CompactedLossTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    setCompact(true);
  }

  @Test
  void lostChangesThatCancelOutFailTheTable() {
    loseAnInsertAndItsDelete();
    repair();

    assertAsksForAFreshCopy();
  }

  @Test
  void neitherATakeoverNorAPlainResnapshotLiftsTheFailureForLostChanges() {
    loseAnInsertAndItsDelete();
    repair();
    shard.takeOver();
    shard.mark(new Mark.Resnapshot(PLACEMENT));
    repair();

    assertAsksForAFreshCopy();
  }

  @Test
  void compactionThatBeginsAfterALossDoesNotLiftTheFailure() {
    setCompact(false);
    loseAnInsertAndItsDelete();
    setCompact(true);
    repair();

    assertAsksForAFreshCopy();
  }

  @Test
  void aDroppedTableDoesNotPassForEmptied() {
    loseAnInsertAndItsDelete();
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, Cause.GONE));
    shard.settle();

    assertAsksForAFreshCopy();
  }

  @Test
  void afterAFreshCopyItIsRepairedAsBefore() {
    loseAnInsertAndItsDelete();
    repair();
    table.copyAfresh();
    repair();
    repair();
    assertThat(shard.lane().error()).endsWith("--emptied");
    assertThat(shard.lane().doubted()).isTrue();
    shard.mark(new Mark.FreshCopy(PLACEMENT, 0, true, List.of(), null));
    repair();
    table.goLive();
    shard.insert("new");
    shard.mark(new Mark.Resnapshot(PLACEMENT));
    repair();

    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().freshSeq()).isPositive();
  }

  private void setCompact(boolean compact) {
    Settings settings =
        Fixtures.settings(Format.DEBEZIUM, false, false, false, false, compact, false);
    table.capture = capture(PLACEMENT, settings, table.capture.shape().columns(), List.of(0));
  }

  private void loseAnInsertAndItsDelete() {
    table.goLive();
    shard.insert("deleted");
    shard.delete("deleted");
    shard.settle();
    Holes holes = new Holes(Set.of(PLACEMENT.topic()), Set.of(PLACEMENT.table().toString()), false);
    shard.findings = shard.found(holes);
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    shard.findings = null;
  }

  /** The reader finds no difference. */
  private void repair() {
    table.beginRead();
    table.offer(Staged.NOTHING, true);
    shard.settle();
  }

  private void assertAsksForAFreshCopy() {
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).contains("resnapshot --fresh");
  }
}
