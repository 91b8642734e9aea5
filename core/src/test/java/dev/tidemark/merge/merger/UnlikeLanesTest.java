package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lanes of one table do not all obey the same marks. */
class UnlikeLanesTest {

  @Test
  void aLaneThatIgnoresAStartStillDealsRowsOutAsThoseThatObeyIt(@TempDir Path spills) {
    Placement wide = Samples.placement("p", "t", 0, 0);
    List<Column> columns =
        List.of(Samples.column("a", "text").withId(1), Samples.column("b", "text").withId(2));
    Shape shape = new Shape(wide.table(), 7, 1, columns, List.of(), List.of());
    Function<String, Capture> by =
        name ->
            new Capture(
                shape,
                wide,
                Settings.of(Format.JSON),
                List.of(),
                RowHashes.choose(shape, wide, List.of(name)));
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(by.apply("a")));
    Mark.Start late = shard.startOf(by.apply("b"));
    shard.mark(new Mark.Resnapshot(wide.only(0, 1)));
    shard.mark(late);
    assertThat(shard.merger.report(shard.pos, true).lanes())
        .extracting(LaneProgress::state)
        .containsExactly(TableState.COPYING, TableState.PENDING);

    for (int row = 1; row <= 40; row++) {
      shard.commit(new Entry.Row(1, 7, 1, null, Samples.image("a" + row, "b" + row)));
      assertThat(shard.records).hasSize(row);
    }
  }

  @Test
  void aLaneIgnoresAStartWhoseLaneColumnHasGivenWayToANamesake(@TempDir Path spills) {
    Capture before = wide(1, List.of(), Settings.of(Format.JSON), 1, 2);
    Capture after = wide(1, List.of(), Settings.of(Format.JSON), 1, 3);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(before));
    Mark.Start late = shard.startOf(before);
    shard.commit(
        altered(wide(2, List.of(), Settings.of(Format.JSON), 1), true), altered(after, false));
    shard.mark(late);

    for (int row = 1; row <= 40; row++) {
      shard.commit(new Entry.Row(1, 7, 1, null, Samples.image("a" + row, "b" + row)));
      assertThat(shard.records).hasSize(row);
    }
  }

  @Test
  void anApprovedLaneWithNoRowsJoinsTheRepairOfThoseThatHaveSome(@TempDir Path spills) {
    Settings stops = Fixtures.settings(Format.DEBEZIUM, true, false, false, false);
    Capture before = wide(1, List.of(0), stops, 1, 2);
    Capture after = wide(2, List.of(0), stops, 1);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(before));
    shard.gapTo(shard.pos + 10);
    shard.mark(Fixtures.start(after, 0, shard.pos, true, 0, 0));
    assertThat(shard.lane().error()).isEqualTo(LaneStarter.SHAPE_CHANGED);

    shard.mark(new Mark.Resnapshot(after.placement()));
    shard.mark(Fixtures.start(after, 0, shard.pos, true, 0, 0));

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
    assertThat(shard.lane().layout()).isEqualTo(after.shape().layout());
  }

  /** A table of two lanes, whose columns have these ids and are named by their places. */
  private static Capture wide(int layout, List<Integer> key, Settings settings, int... ids) {
    Placement placement = Samples.placement("p", "t", 0, 0);
    List<Column> columns =
        IntStream.range(0, ids.length)
            .mapToObj(place -> Samples.column("c" + place, "text").withId(ids[place]))
            .toList();
    Shape shape = new Shape(placement.table(), 7, layout, columns, key, List.of());
    return new Capture(
        shape, placement, settings, List.of(), RowHashes.choose(shape, placement, List.of()));
  }

  private static Entry altered(Capture now, boolean imagesChanged) {
    return new Entry.Altered(1, 7, new Description.Usable(now.shape()), imagesChanged);
  }
}
