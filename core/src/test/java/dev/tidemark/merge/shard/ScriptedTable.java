package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import java.util.List;

/** Writes the marks of a coordinator and a reader for the one table of a {@link ScriptedShard}. */
final class ScriptedTable {
  static final Placement PLACEMENT = Samples.placement("p", "t", 0);

  /** What {@link #beginRead} starts. */
  Capture capture = capture(PLACEMENT, Format.JSON, "c");

  long generation;
  Token token;

  private final ScriptedShard shard;

  /** Gives the shard its first owner. */
  ScriptedTable(ScriptedShard shard) {
    this.shard = shard;
    shard.takeOver();
  }

  void goLive() {
    beginRead();
    finishRead();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  /** The read sees nothing that comes after it. */
  void beginRead() {
    start(capture, false);
    heartbeat();
    token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL));
  }

  void finishReadAfterTakeover() {
    shard.settle();
    shard.takeOver();
    finishRead();
  }

  /** The read finds no row. */
  void finishRead() {
    offer(Staged.NOTHING, false);
    shard.settle();
  }

  void offer(Staged rows, boolean repair) {
    shard.mark(
        new Mark.High(
            PLACEMENT, generation, 1, token, Chunk.of(Range.ALL), List.of(rows), repair, true));
  }

  void start(Capture started, boolean written) {
    generation =
        shard.mark(Fixtures.start(started, shard.lineage.epoch(), Long.MAX_VALUE, written, 0, 0));
  }

  void heartbeat() {
    shard.mark(new Mark.Heartbeat(new Token(shard.cursor.pos() + 1, List.of()), generation));
  }

  /** Does what the error of a damaged table asks for. */
  void copyAfresh() {
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).contains("resnapshot --fresh");
    shard.mark(Fixtures.freshCopy(PLACEMENT, shard.lane().seq() + 1_000_000));
    shard.settle();
  }

  List<String> values() {
    return shard.committed.stream().map(Sent::what).toList();
  }

  static Capture capture(Placement placement, Format format, String columnName) {
    Column column =
        new Column(columnName, "text", Column.Kind.TEXT, Column.Order.NONE, true, List.of());
    return capture(
        placement,
        Fixtures.settings(format, false, false, false, false),
        List.of(column),
        List.of());
  }

  static Capture capture(
      Placement placement, Settings settings, List<Column> columns, List<Integer> key) {
    Shape shape = new Shape(placement.table(), 1, 1, columns, key, List.of());
    return new Capture(shape, placement, settings, List.of());
  }
}
