package dev.tidemark.model.table;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a table's logged columns a relay has put into a change's images. A relay learns of an
 * edit of {@code exclude_columns} at another place in the log than the table's lanes do, and this
 * lets them tell such an edit from a change of the table.
 */
public record Selection(List<Field> fields) {
  /** For a table in which no list has ever excluded a column, or if the source does not say. */
  public static final Selection NONE = new Selection(List.of());

  /** One column, as {@link Layout} takes it. */
  public record Field(String name, int typeId, int modifier, Standing standing) {}

  /** The journal stores the ordinal. */
  public enum Standing {
    CAPTURED,
    /** It has no cell in the images. */
    EXCLUDED,
    /** It is captured, and was once excluded. */
    RETURNED
  }

  public boolean isEmpty() {
    return fields.isEmpty();
  }

  /** Whether exclusions alone set the images apart from those of this shape. */
  public boolean explains(Shape shape) {
    Set<String> names = names(shape);
    Set<String> sent =
        fields.stream()
            .filter(field -> field.standing != Standing.EXCLUDED)
            .map(Field::name)
            .collect(Collectors.toSet());
    return !isEmpty()
        && (layoutOf(names) == shape.layout() || heldBack(layoutOf(sent)) == shape.layout())
        && fields.stream()
            .allMatch(field -> field.standing != Standing.CAPTURED || names.contains(field.name));
  }

  /** A shape that this {@link #explains}, without the columns that the images lack. */
  public Shape narrow(Shape shape) {
    Set<String> names = names(shape);
    List<String> gone =
        fields.stream()
            .filter(field -> field.standing == Standing.EXCLUDED && names.contains(field.name))
            .map(Field::name)
            .toList();
    if (gone.isEmpty()) {
      return shape;
    }
    gone.forEach(names::remove);
    return without(shape, gone, layoutOf(names));
  }

  /**
   * A logged definition without the columns that {@code older} omits. A shape has no type ids from
   * which to compute the layout of the rest, so that is derived from the layout of the whole.
   */
  public static Shape holdBack(Shape logged, Shape older) {
    List<String> returned = older.omitted().stream().filter(names(logged)::contains).toList();
    return without(logged, returned, heldBack(logged.layout()));
  }

  private static int heldBack(int whole) {
    Layout layout = new Layout();
    layout.add("", whole, 0);
    return layout.value();
  }

  private static Shape without(Shape shape, List<String> gone, int layout) {
    List<Column> kept = shape.columns().stream().filter(one -> !gone.contains(one.name())).toList();
    List<Integer> places = shape.columns().stream().map(kept::indexOf).toList();
    List<Integer> key = shape.key().stream().map(places::get).toList();
    return new Shape(
        shape.name(),
        shape.relation(),
        layout,
        kept,
        key.contains(-1) ? List.of() : key,
        // Only a copy needs indexes, and its start brings them.
        List.of(),
        Stream.concat(shape.omitted().stream(), gone.stream()).sorted().toList());
  }

  /** The image without the returned columns that a shape from {@link #narrow} still lacks. */
  public @Nullable Slice project(@Nullable Slice image, Shape shape) {
    if (image == null) {
      return null;
    }
    Set<String> names = names(shape);
    ByteReader in = new ByteReader(image);
    ByteWriter out = new ByteWriter(image.length());
    int length = 0;
    for (Field field : fields) {
      if (field.standing != Standing.EXCLUDED && in.hasMore()) {
        Slice cell = in.readSized();
        if (names.contains(field.name)) {
          out.writeSized(cell);
          length = cell == null ? length : out.length();
        }
      }
    }
    return new Slice(out.array(), 0, length);
  }

  private int layoutOf(Set<String> names) {
    Layout layout = new Layout();
    for (Field field : fields) {
      if (names.contains(field.name)) {
        layout.add(field.name, field.typeId, field.modifier);
      }
    }
    return layout.value();
  }

  private static Set<String> names(Shape shape) {
    return shape.columns().stream()
        .map(Column::name)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
