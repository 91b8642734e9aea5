package dev.tidemark.merge.merger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.delivery.GivenUpLanes;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivenUpDeletesTest {
  @Test
  void noReportPromisesTheRecordsThatWereGivenUp(@TempDir Path spills) {
    Capture table = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(table));
    shard.cover();
    shard.commit(new Entry.Row(1, 7, table.shape().layout(), null, Samples.image("1")));
    List<LaneProgress> parked =
        List.of(shard.lane().parkedSince(null, shard.pos - 1, 1, "refused"));
    ShardProgress last = shard.merger.report(shard.pos, true).withLanes(parked);
    shard.mark(Bases.freshCopy(table.placement(), shard.pos, parked, 5000, false));

    for (int owners = 0; owners < 2; owners++) {
      last = reportAfter(last, shard);
      assertThat(new String(ProgressJson.encode(last), UTF_8))
          .contains("\"seq\":0,", "\"parked\":{\"bytes\":0}");
      assertThat(last.lanes().getFirst().seq()).as("what nodes go by").isOne();
    }
    shard.mark(shard.startOf(table));
    assertThat(reportAfter(last, shard).lanes().getFirst().shownSeq()).isEqualTo(5001);
  }

  @Test
  void recordsThatMayHaveBeenDeliveredAfterAnEmptyReportMustAllBeThere(@TempDir Path spills) {
    Capture table = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    LaneProgress parked = shard.lane().parkedSince(null, shard.pos - 1, 1, "refused");

    shard.mark(Bases.freshCopy(table.placement(), shard.pos, List.of(parked), 5000, false));
    shard.mark(shard.startOf(table));

    assertThat(shard.merger.copies().getFirst().abandoned())
        .contains(new Abandoned(1, Abandoned.UNREPORTED, false, 0));
  }

  @Test
  void aTruncateEventThatWasParkedIsStillOwed(@TempDir Path spills) {
    Capture plain = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    Settings truncating =
        new Settings(
            Format.DEBEZIUM,
            false,
            false,
            false,
            false,
            false,
            false,
            "p",
            false,
            false,
            true,
            false);
    Capture table = new Capture(plain.shape(), plain.placement(), truncating, List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    shard.mark(new Mark.Resnapshot(table.placement()));
    shard.mark(shard.startOf(table));
    shard.mark(new Mark.OutputLost(table.placement(), shard.lane().generation()));
    LaneProgress delivered = shard.lane();
    shard.mark(shard.startOf(table));
    assertThat(shard.records).contains("truncate 2");
    LaneProgress parked = shard.lane().parkedSince(delivered, shard.pos - 1, 1, "refused");

    shard.mark(Bases.freshCopy(table.placement(), shard.pos, List.of(parked), 5000, false));

    assertThat(List.of(parked.doubted(), shard.lane().doubted()))
        .as("doubted at a lost history, and at a fresh copy")
        .containsOnly(true);
  }

  @Test
  void aLaneThatDdlStopsAmidTheDeletesOfAFreshCopyStillReportsItsDebt(@TempDir Path spills) {
    Capture plain = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    Settings stops = Fixtures.settings(Format.DEBEZIUM, true, false, false, false);
    Capture table = new Capture(plain.shape(), plain.placement(), stops, List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    shard.mark(Fixtures.freshCopy(table.placement(), 5000));
    shard.mark(shard.startOf(table));
    assertThat(shard.lane().retracting()).isTrue();

    shard.commit(new Entry.Altered(1, 7, new Description.Usable(table.shape()), true));

    assertThat(shard.lane().error()).isEqualTo(LaneStarter.SHAPE_CHANGED);
    assertThat(shard.lane().owesOldKeys()).isTrue();
  }

  private static ShardProgress reportAfter(ShardProgress last, ScriptedMerger shard) {
    var lanes = new GivenUpLanes(() -> Optional.of(last));
    return ProgressJson.decode(
        ProgressJson.encode(lanes.correct(shard.merger.report(shard.pos, true))));
  }

  @Test
  void rowsWhoseDeletesWereParkedAreDeletedAgain(@TempDir Path spills) {
    Capture keyed = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
    Shape shape = keyed.shape();
    Capture table =
        keyed.with(
            new Shape(shape.name(), 7, shape.layout(), shape.columns(), List.of(), List.of()),
            List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(table));
    shard.cover();
    shard.commit(new Entry.Row(1, 7, shape.layout(), null, Samples.image("1")));
    LaneProgress delivered = shard.lane();
    shard.commit(new Entry.Row(1, 7, shape.layout(), Samples.image("1"), null));
    LaneProgress parked = shard.lane().parkedSince(delivered, shard.pos - 1, 1, "refused");

    shard.mark(Bases.freshCopy(table.placement(), shard.pos, List.of(parked), 5000, false));
    shard.mark(shard.startOf(table));

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.merger.copies().getFirst().abandoned())
        .contains(new Abandoned(1, 1L, false, 0));
  }
}
