package dev.tidemark.model.table;

import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How the keys of a debezium table were first dealt out to the partitions of its topic. Kafka has
 * no order across partitions, so a sink could read a row's new copy before its delete. The rows
 * therefore keep their lanes under every later key that has these columns.
 *
 * @param relation the one in which the parts' ids hold
 * @param file as in that one's {@link Fingerprint}, when its key last fitted; zero if not known
 * @param parts in the order in which they are hashed
 */
public record Dealing(long relation, long file, List<Part> parts, Fit fit) {
  /** What the table's key was when it was last seen. */
  public enum Fit {
    /** One that would be dealt out like this with no record. */
    FIRST,
    LATER,
    OUTGROWN
  }

  /**
   * One column, by its latest name, id and type.
   *
   * @param first the spelling in which it is hashed
   * @param verbatim whether a decimal's trailing zeros count
   */
  public record Part(String name, int id, String type, Spelling first, boolean verbatim) {
    static Part of(Column column, Spelling first, boolean verbatim) {
      return new Part(column.name(), column.id(), column.type(), first, verbatim);
    }

    Spelling latest() {
      return Spelling.of(type);
    }

    /** Empty for all but a decimal with a fixed one. */
    String scale() {
      return type.startsWith("numeric(") ? type.substring(type.indexOf(',') + 1) : "";
    }
  }

  /** For a table whose rows have gone by this key alone. */
  public static Dealing of(Shape shape, long file, Placement placement) {
    RowHashes hashes = RowHashes.choose(shape, placement, List.of());
    return of(shape, file, hashes.hasher(shape).laneCells()).orElseThrow();
  }

  /** For one whose lanes go by these cells. Empty unless they are of its key. */
  public static Optional<Dealing> of(Shape shape, long file, RowHasher.Cells cells) {
    if (!(cells instanceof RowHasher.Key key) || !shape.key().containsAll(key.places())) {
      return Optional.empty();
    }
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index < key.places().size(); index++) {
      Column column = shape.columns().get(key.places().get(index));
      Spelling first =
          key.spellings().isEmpty() ? Spelling.of(column.type()) : key.spellings().get(index);
      parts.add(Part.of(column, first, key.verbatim().get(index)));
    }
    return Optional.of(fitted(shape, file, List.copyOf(parts)));
  }

  /** With the names and ids of this shape. Empty if its key cannot be dealt out like this. */
  public Optional<Dealing> in(Shape shape, long presentFile) {
    boolean sameFile = relation == shape.relation() && file == presentFile;
    List<Part> found =
        parts.stream().flatMap(part -> find(part, shape, sameFile).stream()).toList();
    return found.stream().map(Part::id).distinct().count() == parts.size()
        ? Optional.of(fitted(shape, presentFile, found))
        : Optional.empty();
  }

  /** Whether one of its decimals has another scale in the dealing that has come of it. */
  public boolean isRescaledIn(Dealing next) {
    return IntStream.range(0, parts.size())
        .mapToObj(index -> List.of(parts.get(index).scale(), next.parts.get(index).scale()))
        .anyMatch(scales -> !scales.contains("") && !scales.getFirst().equals(scales.getLast()));
  }

  /** As another leaf takes it over. */
  public Dealing forSiblings() {
    return new Dealing(0, 0, parts, Fit.LATER);
  }

  public Dealing asOutgrown() {
    return new Dealing(relation, file, parts, Fit.OUTGROWN);
  }

  public boolean outgrown() {
    return fit == Fit.OUTGROWN;
  }

  public List<String> names() {
    return parts.stream().map(Part::name).toList();
  }

  /** For the shape that it is {@linkplain #in in}, with its key or without. */
  public RowHashes hashes(Shape shape) {
    return new RowHashes(
        parts.stream().map(Part::id).toList(),
        parts.stream().filter(Part::verbatim).map(Part::id).toList(),
        RowHashes.axis(shape),
        areRetyped(parts) ? parts.stream().map(Part::first).toList() : List.of(),
        true);
  }

  private static Dealing fitted(Shape shape, long file, List<Part> parts) {
    boolean usual =
        parts.stream().map(Part::name).toList().equals(RowHashes.keyNames(shape))
            && !areRetyped(parts);
    return new Dealing(shape.relation(), file, parts, usual ? Fit.FIRST : Fit.LATER);
  }

  private static boolean areRetyped(List<Part> parts) {
    return parts.stream().anyMatch(part -> part.first() != part.latest());
  }

  /**
   * A sink knows a column by its name, so the id counts only where that is gone from the key. An id
   * of another table counts only if this one lacks the name, and the type is the same. That may be
   * no rename, but then the two have no Kafka key in common, and any dealing is right. A time that
   * gains or loses its zone shifts by that of the session. Only a table that was not written anew
   * shows that this was UTC.
   */
  private Optional<Part> find(Part part, Shape shape, boolean sameFile) {
    List<Column> key = shape.key().stream().map(shape.columns()::get).toList();
    return key.stream()
        .filter(column -> column.name().equals(part.name()))
        .findFirst()
        .or(() ->
            key.stream()
                .filter(column -> column.id() == part.id())
                .filter(column ->
                    relation == shape.relation()
                        || (column.type().equals(part.type())
                            && !shape.names().contains(part.name())))
                .findFirst())
        .map(column -> Part.of(column, part.first(), part.verbatim()))
        .filter(next -> part.first().canWrite(next.latest()))
        .filter(next -> sameFile || !part.latest().shiftsTo(next.latest()));
  }
}
