package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition, without its excluded columns. Columns are named by their index in {@code
 * columns}, which is also their place in an image.
 *
 * @param relation the source's id for the table; it survives a rename and is never zero
 * @param layout a hash of the columns' names and types. The source puts the same value on every
 *     change logged under this definition. Never zero.
 * @param key the primary key; empty if there is none, if part of it is excluded, or if two rows may
 *     share it between one change and the next
 * @param indexes the leading columns of each index that can serve a range of values
 * @param omitted the names of the columns that are left out
 * @param priorColumns where the log tells of DDL, how many of the columns the table had before it.
 *     Null elsewhere, and if the source does not say.
 * @param added where the log tells of DDL that did nothing to stored values but add, drop and
 *     rename columns, the captured ones that it added. Null elsewhere, and if a value is not known.
 * @param attachment null if the source does not say
 */
public record Shape(
    TableName name,
    long relation,
    int layout,
    List<Column> columns,
    List<Integer> key,
    List<List<Integer>> indexes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> omitted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer priorColumns,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Added> added,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Attachment attachment) {

  /** A new column, with the source's text for the value that it has in every older row. */
  public record Added(
      int id, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String initial) {}

  public Shape(
      TableName name,
      long relation,
      int layout,
      List<Column> columns,
      List<Integer> key,
      List<List<Integer>> indexes,
      List<String> omitted) {
    this(name, relation, layout, columns, key, indexes, omitted, null, null, null);
  }

  /** For a table that has no other columns. */
  public Shape(
      TableName name,
      long relation,
      int layout,
      List<Column> columns,
      List<Integer> key,
      List<List<Integer>> indexes) {
    this(name, relation, layout, columns, key, indexes, List.of());
  }

  public Shape withAttachment(@Nullable Attachment other) {
    return new Shape(
        name, relation, layout, columns, key, indexes, omitted, priorColumns, added, other);
  }

  Shape withKey(List<Integer> other) {
    return new Shape(
        name, relation, layout, columns, other, indexes, omitted, priorColumns, added, attachment);
  }

  /** True if the source does not say. */
  public boolean isAttachedAs(Attachment other) {
    return attachment == null || attachment.equals(other);
  }

  /** The tables that it is a partition of, the nearest first, as far as the source has said. */
  public List<TableName> parents() {
    return attachment == null ? List.of() : attachment.parents();
  }

  /** As in {@link Attachment}. */
  public List<Long> ancestors() {
    return attachment == null ? List.of() : attachment.ancestors();
  }

  public List<String> names() {
    return columns.stream().map(Column::name).toList();
  }

  /** Whether its columns are the very ones of {@code other}, as far as that has ids. */
  public boolean hasIdsOf(Shape other) {
    return other.ids().contains(0) || other.ids().equals(ids());
  }

  public List<Integer> ids() {
    return columns.stream().map(Column::id).toList();
  }

  /** Of the columns in these places. */
  public List<Integer> ids(List<Integer> places) {
    return places.stream().map(place -> columns.get(place).id()).toList();
  }

  public Optional<Column> withId(int id) {
    return columns.stream().filter(column -> column.id() == id).findFirst();
  }

  /** The place of the column with this id, or -1. */
  public int placeOf(int id) {
    return ids().indexOf(id);
  }

  public Shape withPriorColumns(@Nullable Integer count) {
    return new Shape(
        name, relation, layout, columns, key, indexes, omitted, count, added, attachment);
  }

  public Shape withAdded(@Nullable List<Added> others) {
    return new Shape(
        name, relation, layout, columns, key, indexes, omitted, priorColumns, others, attachment);
  }

  /** Without what only the log says of the DDL that made it. */
  public Shape bare() {
    return withPriorColumns(null).withAdded(null);
  }

  /**
   * Whether the table had more columns than {@code older} before this DDL, and so values in them.
   */
  public boolean wasWiderThan(Shape older) {
    return priorColumns != null && priorColumns > older.columns.size();
  }

  /** Whether the log says that it has come of {@code older} with no other value changed. */
  public boolean onlyAlters(Shape older) {
    if (added == null) {
      return false;
    }
    List<Integer> announced = added.stream().map(Added::id).toList();
    return columns.stream()
        .allMatch(now ->
            older
                .withId(now.id())
                .map(was -> now.hasTypeOf(was) && now.admits(was))
                .orElseGet(() -> announced.contains(now.id())));
  }

  /** Whether its enums can have come of those of {@code older} by new labels alone. */
  public boolean hasLabelsOf(Shape older) {
    return columns.size() == older.columns.size()
        && IntStream.range(0, columns.size())
            .allMatch(index -> columns.get(index).hasLabelsOf(older.columns.get(index)));
  }

  /**
   * With the columns' further labels that {@code known} has. An enum never loses one, but a
   * definition can be older than a label that was committed before it.
   */
  public Shape withLabelsOf(List<Column> known) {
    List<Column> merged = new ArrayList<>(columns);
    for (int index = 0; index < Math.min(merged.size(), known.size()); index++) {
      Column own = merged.get(index);
      Column other = known.get(index);
      if (own.continues(other) && other.hasLabelsOf(own)) {
        merged.set(index, own.withLabels(other.labels()));
      }
    }
    return new Shape(
        name,
        relation,
        layout,
        List.copyOf(merged),
        key,
        indexes,
        omitted,
        priorColumns,
        added,
        attachment);
  }

  /** Whether an image under {@code older} means the same, and hashes the same, under this shape. */
  public boolean continues(Shape older) {
    if (!name.equals(older.name) || !key.equals(older.key)) {
      return false;
    }
    for (int index = 0; index < older.columns.size(); index++) {
      if (index >= columns.size() || !columns.get(index).continues(older.columns.get(index))) {
        return false;
      }
    }
    return true;
  }
}
