package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept debezium table with no key has left rows, and comes back without their last column. */
class KeylessReturnTest {
  private static final Capture LEFT =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
  private static final List<Column> COLUMNS =
      IntStream.range(0, 3).mapToObj(at -> LEFT.shape().columns().get(at).withId(at + 1)).toList();

  @TempDir private Path spills;

  @Test
  void itsDeletesHaveThatColumn() {
    assertThat(columnsOfDeletes(List.of())).isEqualTo(COLUMNS);
  }

  @Test
  @KnownIssue("a kept table with no key fails if it returns with a column less and excludes others")
  void evenIfAnotherHasAlwaysBeenExcluded() {
    assertThat(columnsOfDeletes(List.of("secret"))).isEqualTo(COLUMNS);
  }

  private List<Column> columnsOfDeletes(List<String> omitted) {
    Stretch records = new Stretch(LEFT.name(), 1, 2, 0);
    LeftRows rows = new LeftRows(LEFT.placement(), 0, 7, records, Verdict.OPEN).with(COLUMNS);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY.with(List.of(rows)));
    Shape back = new Shape(LEFT.name(), 7, 2, COLUMNS.subList(0, 2), List.of(), List.of(), omitted);
    shard.mark(new Mark.Revive(Tombstone.of(LEFT.placement(), List.of()).raised(0, 2, 0, true)));
    shard.mark(shard.startOf(LEFT.with(back, List.of())));
    shard.scan();
    return shard.merger.copies().getFirst().capture().shape().columns();
  }
}
