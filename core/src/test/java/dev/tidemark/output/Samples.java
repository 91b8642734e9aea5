package dev.tidemark.output;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Tables and rows for tests of formats and of Kafka. */
public final class Samples {
  private Samples() {}

  public static Column column(String name, String type) {
    Column.Kind kind =
        switch (type) {
          case "smallint", "integer", "bigint" -> Column.Kind.INTEGER;
          case "boolean" -> Column.Kind.BOOLEAN;
          default -> Column.Kind.TEXT;
        };
    return new Column(name, type, kind, Column.Order.NONE, true, List.of());
  }

  /** A table of id, note and paid, keyed by id. */
  public static Capture capture(Placement placement, Format format) {
    return capture(
        placement,
        Fixtures.settings(format, false, false, false, false),
        List.of(column("id", "bigint"), column("note", "text"), column("paid", "boolean")),
        List.of(0));
  }

  public static Capture capture(
      Placement placement, Settings settings, List<Column> columns, List<Integer> key) {
    Shape shape = new Shape(placement.table(), 7, 9, columns, key, List.of());
    return new Capture(shape, placement, settings, List.of());
  }

  public static Placement placement(String pipeline, String table, Integer... shards) {
    return new Placement(
        new TableName("public", table), pipeline + ".public." + table, false, List.of(shards));
  }

  public static Slice image(String... values) {
    return Image.of(Arrays.asList(values));
  }

  public static Change insert(long seq, long pos, Slice image) {
    return new Change(seq, pos, null, image, 700 + seq, 1_799_150_400_000_000L, null);
  }

  /** The images, each {@code count} times. */
  public static List<Segment> segments(long count, List<Slice> images) {
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    images.forEach(image -> builder.add(0, image, count));
    builder.flush();
    return segments;
  }

  public static List<Slice> images(int rows) {
    return IntStream.range(0, rows)
        .mapToObj(
            id -> image(String.valueOf(id), "note \"" + id + "\" " + "x".repeat(id % 200), "t"))
        .toList();
  }

  public static LaneProgress live(Capture capture, long seq) {
    return Fixtures.lane(
        capture.placement(),
        0,
        TableState.LIVE,
        7,
        9,
        capture.settings(),
        5,
        seq,
        0,
        1,
        new Digest(seq, -1, 2),
        null,
        0,
        0,
        0,
        false,
        false,
        null,
        false,
        null,
        null,
        "",
        0,
        0,
        0,
        0);
  }

  public static Capture ignoringDrops(Capture table) {
    Settings settings = table.settings().withIgnoresDrops(true);
    return new Capture(table.shape(), table.placement(), settings, table.chunkColumns());
  }

  /** Another table with the same name and columns. */
  public static Capture namesakeOf(Capture table) {
    Shape old = table.shape();
    return table.with(
        new Shape(
            old.name(), old.relation() + 1, old.layout(), old.columns(), old.key(), List.of()),
        List.of());
  }
}
