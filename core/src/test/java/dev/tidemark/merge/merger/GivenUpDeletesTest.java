package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GivenUpDeletesTest {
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
