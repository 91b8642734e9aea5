package dev.tidemark.mirror;

import dev.tidemark.client.Schema;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A table's columns, with the target's types.
 *
 * @param identity as {@link Schema#identity}; empty unless the source has such a table, with rows
 */
record Layout(String identity, List<Column> columns, List<String> key, int lanes) {
  /** {@code id} is the source's, or zero if that is not known. */
  record Column(int id, String name, String type) {}

  static Layout of(Schema schema, Types types) {
    return new Layout(
        schema.identity(),
        schema.columns().stream()
            .map(column -> new Column(column.id(), column.name(), types.of(column.type())))
            .toList(),
        schema.key(),
        schema.lanes());
  }

  boolean isOfATable() {
    return !identity.isEmpty();
  }

  /** In any order. */
  boolean hasColumnsOf(Layout other) {
    return Set.copyOf(storedColumns()).equals(Set.copyOf(other.storedColumns()));
  }

  List<String> names() {
    return columns.stream().map(Column::name).toList();
  }

  Optional<Column> column(String name) {
    return storedColumns().stream().filter(column -> column.name.equals(name)).findFirst();
  }

  /** A truncate empties one lane, so where there are several, each row says which it is of. */
  Optional<String> laneColumn() {
    if (lanes == 1) {
      return Optional.empty();
    }
    List<String> taken = names();
    return Stream.iterate("_tidemark_lane", name -> name + "_")
        .filter(name -> !taken.contains(name))
        .findFirst();
  }

  List<Column> storedColumns() {
    return Stream.concat(
            columns.stream(), laneColumn().map(name -> new Column(0, name, "smallint")).stream())
        .toList();
  }

  /** With these columns as text, which takes any value. */
  Layout withTextIn(Predicate<String> names) {
    return new Layout(
        identity,
        columns.stream()
            .map(one -> names.test(one.name) ? new Column(one.id, one.name, "text") : one)
            .toList(),
        key,
        lanes);
  }

  /** For its root, or another partition. Each table has ids of its own, and a root needs no key. */
  Layout forKin(List<String> kinsKey, int kinsLanes) {
    return new Layout(
        "",
        columns.stream().map(column -> new Column(0, column.name, column.type)).toList(),
        kinsKey,
        kinsLanes);
  }
}
