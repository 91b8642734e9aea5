package dev.tidemark.load;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The load's 200-byte rows, for benchmarks that need no database. */
public final class OrderRows {
  private OrderRows() {}

  public static List<Slice> images(int rows) {
    RowBuilder builder = new RowBuilder();
    return IntStream.range(0, rows)
        .mapToObj(
            id -> Slice.of(RowShape.ORDER.build(builder, RowBuilder.mix(id) >>> 40, id).toArray()))
        .toList();
  }

  public static Capture capture(Placement placement, Format format) {
    List<Column> columns =
        RowShape.ORDER.fields().stream()
            .map(field -> Samples.column(field.name(), type(field.type())))
            .toList();
    return Samples.capture(
        placement, Fixtures.settings(format, false, false, false, false), columns, List.of(0));
  }

  private static String type(Field.Type type) {
    return switch (type) {
      case MONEY -> "numeric(12,2)";
      case TIMESTAMP -> "timestamp with time zone";
      default -> type.name().toLowerCase(Locale.ROOT);
    };
  }
}
