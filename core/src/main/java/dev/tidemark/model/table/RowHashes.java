package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Spelling;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The columns of a table's two hashes, by id and in the order in which they are hashed. They are
 * chosen at a start, so a column that is added later moves no row.
 *
 * @param lane those that pick a row's lane, for as long as the topic holds the row
 * @param verbatim those of {@code lane} in which a decimal's trailing zeros count
 * @param axis those that order a chunk's rows and cut chunks, for one generation
 * @param spellings in which those of {@code lane} are hashed; empty if each is in its own
 * @param dealt whether those of {@code lane} are a {@link Dealing}'s. They are then hashed as a
 *     key, also while the table has none.
 */
public record RowHashes(
    List<Integer> lane,
    List<Integer> verbatim,
    List<Integer> axis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Spelling> spellings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dealt) {
  /** For a table that has no dealing. */
  public RowHashes(
      List<Integer> lane, List<Integer> verbatim, List<Integer> axis, List<Spelling> spellings) {
    this(lane, verbatim, axis, spellings, false);
  }

  /**
   * A key goes by the order of its columns' names, as the leaves of one table, and a table that is
   * swapped in, number their columns differently.
   *
   * @param laneColumns as {@link TableRecord#laneColumns}
   */
  public static RowHashes choose(Shape shape, Placement placement, List<String> laneColumns) {
    if (shape.key().isEmpty()) {
      return new RowHashes(
          ids(shape, laneColumns(shape, laneColumns)), List.of(), axis(shape), List.of());
    }
    List<String> key = shape.key().stream().map(shape.names()::get).toList();
    List<Integer> axis = axis(shape);
    LaneKey own = placement.laneKey();
    return own != null && Set.copyOf(own.columns()).equals(Set.copyOf(key))
        ? new RowHashes(ids(shape, own.columns()), ids(shape, own.verbatim()), axis, List.of())
        : new RowHashes(axis, List.of(), axis, List.of());
  }

  /** For a table whose rows have no lanes yet. */
  public static RowHashes first(Shape shape, Placement placement, Settings settings) {
    return choose(shape, placement, settings.evolves() ? LaneColumns.few(shape) : List.of());
  }

  /**
   * The same lanes under a later shape of the relation, whatever the columns' names. Empty if one
   * of them is gone, or if they are not those of its key.
   */
  Optional<RowHashes> keptIn(Shape shape) {
    boolean fits =
        shape.key().isEmpty()
            ? shape.ids().containsAll(lane)
            : dealt
                ? shape.ids(shape.key()).containsAll(lane)
                : Set.copyOf(shape.ids(shape.key())).equals(Set.copyOf(lane));
    return fits ? Optional.of(withAxis(axis(shape))) : Optional.empty();
  }

  /** Without the axis, in which a table's lanes may differ. */
  public RowHashes ofLanesOnly() {
    return withAxis(List.of());
  }

  /** What picks a row's lane in a later shape, if these are {@linkplain #keptIn kept} there. */
  public Optional<RowHasher.Cells> laneCellsIn(Shape shape) {
    return keptIn(shape).map(kept -> kept.hasher(shape).laneCells());
  }

  /** For a shape of the same layout, whose columns may have other ids. */
  public RowHashes atSamePlaces(Shape own, Shape other) {
    return new RowHashes(
        other.ids(places(own, lane)),
        other.ids(places(own, verbatim)),
        other.ids(places(own, axis)),
        spellings,
        dealt);
  }

  RowHashes withAxis(List<Integer> other) {
    return new RowHashes(lane, verbatim, other, spellings, dealt);
  }

  List<String> laneNames(Shape shape) {
    return places(shape, lane).stream().map(shape.names()::get).toList();
  }

  /** All that picks a keyed row's lane, in a form that two relations can have in common. */
  List<Object> laneByNames(Shape shape) {
    return List.of(laneNames(shape), lane.stream().map(verbatim::contains).toList(), spellings);
  }

  static List<Integer> axis(Shape shape) {
    return ids(shape, shape.key().isEmpty() ? shape.names() : keyNames(shape));
  }

  static List<String> keyNames(Shape shape) {
    return shape.key().stream().map(shape.names()::get).sorted().toList();
  }

  /** For a table with no key: the recorded ones for as long as it has them all. */
  public static List<String> laneColumns(Shape shape, List<String> recorded) {
    return !recorded.isEmpty() && Set.copyOf(shape.names()).containsAll(recorded)
        ? recorded
        : shape.names();
  }

  RowHasher hasher(Shape shape) {
    boolean keyed = !shape.key().isEmpty();
    return new RowHasher(
        cells(shape, keyed, axis, List.of(), List.of()),
        cells(shape, keyed || dealt, lane, verbatim, spellings));
  }

  private static RowHasher.Cells cells(
      Shape shape,
      boolean asKey,
      List<Integer> ids,
      List<Integer> verbatim,
      List<Spelling> spellings) {
    List<Integer> places = places(shape, ids);
    return asKey
        ? RowHasher.Cells.ofKey(places, Set.copyOf(places(shape, verbatim)), spellings)
        : RowHasher.Cells.ofImage(places, shape.columns().size());
  }

  private static List<Integer> places(Shape shape, List<Integer> ids) {
    List<Integer> all = shape.columns().stream().map(Column::id).toList();
    return ids.stream().map(all::indexOf).toList();
  }

  private static List<Integer> ids(Shape shape, List<String> names) {
    List<String> all = shape.names();
    return names.stream().map(name -> shape.columns().get(all.indexOf(name)).id()).toList();
  }
}
