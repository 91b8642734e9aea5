package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator says with a request holds for the table as it was then. */
class RequestsTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void aRepeatedMarkDoesNotSayAgainThatTheSinksAreEmpty() {
    Capture keyless = capture(Settings.of(Format.DEBEZIUM), "a");
    goLive(keyless);
    Mark emptied = Fixtures.freshCopy(TABLE, 5000, true);
    shard.mark(emptied);
    goLive(keyless);
    shard.mark(emptied);
    shard.mark(shard.startOf(keyless));

    assertThat(shard.lane().firstSeq()).isEqualTo(5001);
    assertThat(shard.lane().digest().rows()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResnapshotApprovesNoMigrationThatFollowsIt(boolean afterAGap) {
    Capture renamed = approveAndAlter(afterAGap, "other");
    assertThat(shard.lane().error()).isEqualTo(LaneStarter.SHAPE_CHANGED);
    assertThat(shard.records).containsExactly("change 1");

    shard.mark(new Mark.Resnapshot(TABLE));
    shard.mark(shard.startOf(renamed));
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResnapshotsApprovalOutlastsANewColumn(boolean afterAGap) {
    approveAndAlter(afterAGap, "a", "b");

    assertThat(shard.lane().state()).isEqualTo(TableState.REPAIRING);
  }

  private Capture approveAndAlter(boolean afterAGap, String... columns) {
    Settings stopping = Fixtures.settings(Format.JSON, true, false, false, false);
    goLive(capture(stopping, "a"));
    if (afterAGap) {
      shard.merger.gap(shard.pos, shard.pos += 50);
    }
    shard.mark(new Mark.Resnapshot(TABLE));
    Capture next = capture(stopping, columns);
    shard.commit(new Entry.Altered(1, 7, new Description.Usable(next.shape()), false));
    shard.mark(shard.startOf(next));
    return next;
  }

  private void goLive(Capture table) {
    shard.mark(shard.startOf(table));
    shard.cover();
    shard.insert(table);
  }

  private static Capture capture(Settings settings, String... names) {
    List<Column> columns = Stream.of(names).map(name -> Samples.column(name, "text")).toList();
    Shape shape = new Shape(TABLE.table(), 7, 1, columns, List.of(), List.of());
    return new Capture(shape, TABLE, settings, List.of());
  }
}
