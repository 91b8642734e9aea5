package dev.tidemark.mirror;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * How a stored table's columns become others.
 *
 * @param names the new name of each column that stays. The rest are dropped.
 * @param fills by new name, what the table's rows have in a column that is added, unless NULL
 * @param emptied by new name, the type of each column that stays, but whose values become NULL
 */
record Reshaping(
    Map<String, String> names, Map<String, String> fills, Map<String, String> emptied) {
  Reshaping(Map<String, String> names, Map<String, String> fills) {
    this(names, fills, Map.of());
  }

  static Reshaping none(Layout layout) {
    return new Reshaping(
        layout.names().stream().collect(Collectors.toMap(name -> name, name -> name)), Map.of());
  }

  /** As the alters say that a lane of the stored table has had. */
  static Reshaping of(Layout from, LaneRows lane, Layout to) {
    Map<String, String> names = new HashMap<>();
    Map<String, String> fills = new HashMap<>();
    List<String> wanted = to.names();
    for (int at = 0; at < lane.slots().size(); at++) {
      LaneRows.Slot slot = lane.slots().get(at);
      if (slot.name() == null || !wanted.contains(slot.name())) {
        continue;
      }
      if (at < from.columns().size()) {
        names.put(from.columns().get(at).name(), slot.name());
      } else if (slot.fill() != null) {
        fills.put(slot.name(), slot.fill());
      }
    }
    from.laneColumn().ifPresent(old -> to.laneColumn().ifPresent(next -> names.put(old, next)));
    // An alter of release 0.8.0 drops a column that gets another type. Users may have built on it,
    // so here it stays.
    Map<String, String> emptied = new HashMap<>();
    Map<String, String> staying = guessed(from, to).names;
    for (Layout.Column old : from.columns()) {
      String next = staying.get(old.name());
      if (next != null
          && !names.containsKey(old.name())
          && !names.containsValue(next)
          && !fills.containsKey(next)) {
        names.put(old.name(), next);
        emptied.put(next, old.type());
      }
    }
    return new Reshaping(names, fills, emptied);
  }

  /**
   * By id, and else by name. It is for tables whose rows do not depend on it, and saves what users
   * have built on their columns.
   */
  static Reshaping guessed(Layout from, Layout to) {
    Map<String, String> names = new HashMap<>();
    for (Layout.Column old : from.storedColumns()) {
      boolean hasId = old.id() != 0 && from.identity().equals(to.identity());
      Optional<Layout.Column> next =
          hasId
              ? to.columns().stream().filter(column -> column.id() == old.id()).findFirst()
              : to.column(old.name());
      next.ifPresent(column -> names.put(old.name(), column.name()));
    }
    return new Reshaping(names, Map.of());
  }

  boolean keepsAllOf(Layout from) {
    return emptied.isEmpty()
        && from.names().stream().allMatch(name -> name.equals(names.get(name)));
  }

  /** The columns of a layout that keep their values, under their new names. */
  Layout remainderOf(Layout from) {
    return new Layout(
        from.identity(),
        from.columns().stream()
            .filter(column -> keepsValuesOf(column.name()))
            .map(column -> new Layout.Column(column.id(), nameOf(column.name()), column.type()))
            .toList(),
        renamed(from.key()),
        from.laneColumn().filter(names::containsKey).isPresent() ? from.lanes() : 1);
  }

  private boolean keepsValuesOf(String column) {
    return names.containsKey(column) && !emptied.containsKey(nameOf(column));
  }

  /** Empty unless all of them keep their values. */
  List<String> renamed(List<String> columns) {
    return columns.stream().allMatch(this::keepsValuesOf)
        ? columns.stream().map(this::nameOf).toList()
        : List.of();
  }

  String nameOf(String column) {
    return names.getOrDefault(column, column);
  }
}
