package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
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

/** A kept lane waits for a whole copy, while the planning lane has begun blank and cuts ranges. */
class UnlikeLanesTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);

  @Test
  void itTakesNoChunkThatItCannotPlaceAndStartsAgain(@TempDir Path spills) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Capture old = Samples.capture(TABLE, Format.JSON).keepingOnDrop();
    shard.mark(shard.startOf(old));
    shard.cover();
    shard.insert(old);
    Shape other =
        new Shape(
            old.name(), 99, 1, List.of(Samples.column("other", "text")), List.of(), List.of());
    Capture next = new Capture(other, TABLE, old.settings(), List.of(0));
    shard.mark(shard.startOf(next));

    long generation = shard.pos;
    Range part = new Range(List.of(), List.of("5"));
    shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), generation));
    shard.mark(new Mark.Low(TABLE, generation, 1, part));
    Token token = new Token(shard.pos + 1, List.of());
    List<Staged> none = List.of(Staged.NOTHING);
    shard.mark(new Mark.High(TABLE, generation, 1, token, Chunk.of(part), none, false, true));
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);

    shard.mark(shard.startOf(next));
    assertThat(shard.merger.copies().getFirst().capture().chunkColumns()).containsExactly(0);
    assertThat(shard.records).containsExactly("change 1", "truncate 2");
  }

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
