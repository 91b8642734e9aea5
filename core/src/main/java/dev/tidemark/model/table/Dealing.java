package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.row.Spelling;
import java.util.List;
import java.util.Optional;

/**
 * How the keys of a debezium table were first dealt out to the partitions of its topic. Kafka has
 * no order across partitions, so a sink could read a row's new copy before its delete. The rows
 * therefore keep their lanes under every later key that has these columns.
 *
 * @param relation the one in which the parts' ids hold
 * @param parts in the order in which they are hashed
 * @param outgrown whether the table's key was last seen not to fit
 */
public record Dealing(
    long relation,
    List<Part> parts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean outgrown) {

  /**
   * One column, by its latest name and id.
   *
   * @param spelling the one that it had at first
   * @param verbatim whether a decimal's trailing zeros count
   */
  public record Part(String name, int id, Spelling spelling, boolean verbatim) {}

  /** For a table whose rows have gone by this key alone. */
  public static Dealing of(Shape shape, Placement placement) {
    RowHashes hashes = RowHashes.choose(shape, placement, List.of());
    List<Part> parts =
        hashes.lane().stream()
            .map(id -> shape.columns().get(shape.placeOf(id)))
            .map(column ->
                new Part(
                    column.name(),
                    column.id(),
                    Spelling.of(column.type()),
                    hashes.verbatim().contains(column.id())))
            .toList();
    return new Dealing(shape.relation(), parts, false);
  }

  /** With the names and ids of this shape. Empty if its key cannot be dealt out like this. */
  public Optional<Dealing> in(Shape shape) {
    List<Part> found = parts.stream().flatMap(part -> find(part, shape).stream()).toList();
    return found.stream().map(Part::id).distinct().count() == parts.size()
        ? Optional.of(new Dealing(shape.relation(), found, false))
        : Optional.empty();
  }

  public Dealing asOutgrown() {
    return new Dealing(relation, parts, true);
  }

  public List<String> names() {
    return parts.stream().map(Part::name).toList();
  }

  /** For the shape that it is {@linkplain #in in}. */
  public RowHashes hashes(Shape shape) {
    boolean retyped =
        parts.stream()
            .anyMatch(part ->
                part.spelling()
                    != Spelling.of(shape.columns().get(shape.placeOf(part.id())).type()));
    return new RowHashes(
        parts.stream().map(Part::id).toList(),
        parts.stream().filter(Part::verbatim).map(Part::id).toList(),
        RowHashes.keyAxis(shape),
        retyped ? parts.stream().map(Part::spelling).toList() : List.of());
  }

  /** A sink knows a column by its name, so the id counts only where that is gone from the key. */
  private Optional<Part> find(Part part, Shape shape) {
    List<Column> key = shape.key().stream().map(shape.columns()::get).toList();
    return key.stream()
        .filter(column -> column.name().equals(part.name()))
        .findFirst()
        .or(() ->
            key.stream()
                .filter(column -> relation == shape.relation() && column.id() == part.id())
                .findFirst())
        .filter(column -> part.spelling().canWrite(Spelling.of(column.type())))
        .map(column -> new Part(column.name(), column.id(), part.spelling(), part.verbatim()));
  }
}
