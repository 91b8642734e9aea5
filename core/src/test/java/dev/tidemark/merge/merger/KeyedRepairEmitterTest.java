package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.model.row.CountedRow;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyedRepairEmitterTest {
  @TempDir private Path spills;

  @Test
  void textKeysThatDifferOnlyInTrailingZerosGetAnUpdateEach() {
    ScriptedMerger shard = repairing();

    shard.repair(
        row("1.1", "a", -1), row("1.10", "b", -1), row("1.1", "c", 1), row("1.10", "d", 1));

    assertThat(shard.changes)
        .extracting(Change::before, Change::after)
        .containsExactly(
            tuple(Samples.image("1.1", "a"), Samples.image("1.1", "c")),
            tuple(Samples.image("1.10", "b"), Samples.image("1.10", "d")));
  }

  @Test
  void aRepairMakesUpNoChangeOfKey() {
    ScriptedMerger shard = repairing();

    shard.repair(row("1.1", "a", -1), row("1.10", "a", 1));

    assertThat(shard.changes).isEmpty();
    assertThat(shard.lane().seq()).isEqualTo(3);
  }

  private ScriptedMerger repairing() {
    Placement placement = Samples.placement("p", "tariffs", 0);
    Settings settings = Settings.of(Format.DEBEZIUM);
    Shape shape =
        Samples.capture(
                placement,
                settings,
                List.of(
                    Samples.column("code", "text").withId(1),
                    Samples.column("price", "text").withId(2)),
                List.of(0))
            .shape();
    Capture table =
        new Capture(
            shape, placement, settings, List.of(), RowHashes.first(shape, placement, settings));
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(table);
    shard.gapTo(200);
    shard.mark(shard.startOf(table));
    shard.changes.clear();
    return shard;
  }

  private static CountedRow row(String code, String price, long count) {
    return new CountedRow(Samples.image(code, price), count);
  }
}
