package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scan's window stays open while many steps of the journal pass, and its owner is replaced. */
class LongWindowTest {
  private static final Placement PLACEMENT =
      new Placement(new TableName("public", "t"), "p.public.t", false, List.of(0));
  private static final Column COLUMN =
      new Column("id", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of());
  private static final Capture CAPTURE =
      new Capture(
          new Shape(PLACEMENT.table(), 1, 1, List.of(COLUMN), List.of(), List.of()),
          PLACEMENT,
          Fixtures.settings(Format.JSON, false, false, false, false),
          List.of());
  private static final int ROWS = 20_000;
  private static final int STRETCHES = 16;

  private ScriptedShard shard;
  private long generation;
  private Token token;

  @BeforeEach
  void beginAScan(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.windowStore.stepBytes = 32 << 10;
    shard.takeOver();
    generation = shard.mark(Fixtures.start(CAPTURE, 1, 0, false, 1L << 40, 1L << 30));
    shard.mark(new Mark.Heartbeat(new Token(generation + 2, List.of()), generation));
    token = new Token(shard.mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL)), List.of());
  }

  @Test
  void aSuccessorReadsLittleAgainAndEveryChunkIsWhole() {
    insert(0, ROWS / 2);
    shard.takeOver();
    insert(ROWS / 2, ROWS);
    long archivedBytes = shard.windowStore.blocks.values().stream().mapToLong(b -> b.length).sum();

    shard.polledBytes = 0;
    shard.takeOver();
    fold(0, 1);

    assertThat(shard.polledBytes).isLessThan(3 * shard.windowStore.stepBytes);
    assertThat(shard.windowStore.fetchedBytes).isPositive().isLessThan(archivedBytes / 2);
    fold(1, STRETCHES);
    assertEveryRowOnce();
    assertThat(shard.windowStore.blocks).isEmpty();
  }

  @Test
  void theJournalStandsInForAStoreThatRefuses() {
    insert(0, ROWS / 2);
    shard.windowStore.refusing = true;
    insert(ROWS / 2, ROWS);

    shard.takeOver();
    fold(0, STRETCHES);

    assertEveryRowOnce();
  }

  @Test
  void aSuccessorRefillsTheChangesFromBeforeANewEmptyColumn() {
    shard.windowStore.refusing = true;
    insert(0, ROWS);
    Column empty =
        new Column("note", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of());
    shard.alter(new Shape(PLACEMENT.table(), 1, 3, List.of(COLUMN, empty), List.of(), List.of()));
    shard.settle();
    shard.finish();

    shard.takeOver();
    fold(0, STRETCHES);

    assertEveryRowOnce();
  }

  @Test
  void aLostArchiveFailsTheTableAndGivesNoWrongRow() {
    insert(0, ROWS);
    shard.windowStore.blocks.clear();

    shard.takeOver();
    fold(0, STRETCHES);

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.committed).isEmpty();
  }

  @Test
  void anArchiveIsNotNeededAgainForACommittedChunk() {
    insert(0, ROWS);
    // The state has just been saved, so the next save is not due yet.
    shard.mark(new Mark.Heartbeat(new Token(shard.cursor.pos() + 1, List.of()), generation));
    shard.step();
    shard.step();
    offer(0);
    shard.hurry();
    List<ScriptedShard.Sent> committed = List.copyOf(shard.committed);
    shard.windowStore.blocks.clear();

    shard.takeOver();
    shard.settle();

    assertThat(shard.committed).isNotEmpty().isEqualTo(committed);
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  /** Adds a heartbeat now and then, so that the changes are no longer doubtful. */
  private void insert(int from, int to) {
    for (int row = from; row < to; row++) {
      shard.insert(Integer.toString(row));
      if (row % 100 == 99) {
        shard.mark(new Mark.Heartbeat(new Token(shard.cursor.pos() + 1, List.of()), generation));
        shard.step();
      }
    }
    shard.settle();
  }

  /** The scan saw no row, so each comes from the window. */
  private void fold(int from, int to) {
    for (int stretch = from; stretch < to; stretch++) {
      offer(stretch);
      shard.settle();
    }
  }

  private void offer(int stretch) {
    long width = (1L << RowHasher.BITS) / STRETCHES;
    Chunk chunk = new Chunk(Range.ALL, stretch * width, (stretch + 1) * width);
    shard.mark(
        new Mark.High(
            PLACEMENT, generation, 1, token, chunk, List.of(Staged.NOTHING), false, false));
  }

  private void assertEveryRowOnce() {
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().digest().rows()).isEqualTo(ROWS);
    assertThat(shard.committed.stream().map(sent -> Integer.valueOf(sent.what())).sorted())
        .isEqualTo(IntStream.range(0, ROWS).boxed().toList());
  }
}
