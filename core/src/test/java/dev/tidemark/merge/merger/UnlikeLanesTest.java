package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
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
}
