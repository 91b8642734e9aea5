package dev.tidemark.output.debezium;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Conversion;
import dev.tidemark.model.row.FormerValue;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The types in which a row's {@linkplain FormerValue former values} were emitted. A repair's {@code
 * before} has them in those, so it takes back just what a consumer has, and no key need be deleted.
 * See journal/keyed-sinks-and-migrations.md.
 *
 * @param byPlace only the columns whose type is another now
 */
public record FormerTypes(Map<Integer, String> byPlace) {
  static final FormerTypes NONE = new FormerTypes(Map.of());

  /** A name that by itself has the column's values written as they are. */
  public static String nameOf(Column column) {
    return switch (column.kind()) {
      case INTEGER -> IntegerType.of(column).isPresent() ? column.type() : "bigint";
      case BOOLEAN -> "boolean";
      case TEXT -> column.labels().isEmpty() ? column.type() : "text";
    };
  }

  static FormerTypes in(Slice image) {
    List<@Nullable Slice> cells = Image.cells(image);
    Map<Integer, String> types = new TreeMap<>();
    for (int place = 0; place < cells.size(); place++) {
      Slice cell = cells.get(place);
      FormerValue value = cell == null ? null : FormerValue.in(cell);
      if (value != null) {
        types.put(place, value.type());
      }
    }
    return new FormerTypes(types);
  }

  /** Reads what {@link #member} gives, if that comes next. */
  static FormerTypes read(JsonScanner in, Map<Slice, Integer> places) {
    if (!in.take(EnvelopeFields.BEFORE_TYPES)) {
      return NONE;
    }

    Map<Integer, String> types = new TreeMap<>();
    EnvelopeFields.readTexts(in, places).forEach((place, type) -> types.put(place, type.text()));
    return new FormerTypes(types);
  }

  boolean isEmpty() {
    return byPlace.isEmpty();
  }

  /** The member of {@code source} that names them. */
  Slice member(Shape shape) {
    return Slice.utf8(
        isEmpty()
            ? ""
            : byPlace.entrySet().stream()
                .map(type ->
                    JsonText.quote(shape.columns().get(type.getKey()).name())
                        + ":"
                        + JsonText.quote(type.getValue()))
                .collect(Collectors.joining(",", EnvelopeFields.BEFORE_TYPES.text() + "{", "}")));
  }

  /** The {@code present} ones, with those of these types in their places. */
  List<Encoding> encodings(List<Encoding> present, boolean decimalStrings) {
    List<Encoding> encodings = new ArrayList<>(present);
    byPlace.forEach((place, type) ->
        encodings.set(
            place,
            Encodings.of(
                new Column("", type, Column.Kind.TEXT, Column.Order.NONE, true, List.of()),
                decimalStrings)));
    return encodings;
  }

  /** Undoes {@link FormerValue#unmarked}. */
  Slice marked(Slice image, int columns) {
    return isEmpty()
        ? image
        : new Conversion(
                IntStream.range(0, columns)
                    .mapToObj(place ->
                        FormerValue.UNKNOWN.type().equals(byPlace.get(place))
                            ? new Conversion.Source(-1, FormerValue.UNKNOWN.cell())
                            : new Conversion.Source(place, null, byPlace.get(place)))
                    .toList())
            .apply(image);
  }
}
