package dev.tidemark.mirror;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A stored table that has been brought up to date with its pending rows and alters.
 *
 * @param from the layout that it had
 * @param goesOn whether the rows that it had were altered, and not replaced by a new copy
 */
record Settlement(StoredTable table, Layout from, Reshaping reshaping, boolean goesOn) {

  /**
   * Gives the table these lanes' rows and this layout, and shows it under the name.
   *
   * @param storage null to make a table
   */
  static Settlement of(
      Workshop shop, @Nullable Storage storage, List<LaneRows> lanes, Layout to, Name name) {
    if (storage == null || !storage.name().equals(name)) {
      requireFree(shop.database(), name);
    }
    StoredTable table =
        storage == null
            ? StoredTable.createHidden(shop, name.schema(), to)
            : new StoredTable(shop, storage);
    Layout from = table.storage().layout();
    List<LaneRows> stored = lanes.stream().filter(LaneRows::stored).toList();
    List<PendingRows> pending =
        lanes.stream()
            .filter(rows -> rows.pending() != 0)
            .map(rows -> new PendingRows(shop.database(), rows))
            .toList();
    table.emptyAllBut(stored.stream().map(LaneRows::lane).toList());

    Reshaping reshaping =
        stored.isEmpty() ? Reshaping.guessed(from, to) : Reshaping.of(from, newest(stored, to), to);
    boolean named = table.storage().name().equals(name);
    if (!named || !from.equals(to) || !reshaping.keepsAllOf(from)) {
      table = Ddl.hang(table, null);
    }
    table = Ddl.narrow(table, reshaping);
    if (!stored.isEmpty()) {
      table = table.indexed();
    }
    for (PendingRows rows : pending) {
      rows.removeFrom(table);
    }
    table = Ddl.widen(table, reshaping, to);
    for (PendingRows rows : pending) {
      rows.addTo(table);
    }
    lanes.forEach(rows -> PendingRows.drop(shop.database(), rows));

    table = table.indexed();
    return new Settlement(
        named ? table : Ddl.rename(table, name), from, reshaping, !stored.isEmpty());
  }

  /**
   * What has become of the source's columns, which for a partition holds for its root too. Empty if
   * neither ids nor alters tell. A column whose values the source has rewritten stays.
   */
  Optional<Reshaping> ofColumns() {
    Layout to = table.storage().layout();
    boolean hasIds =
        from.identity().equals(to.identity())
            && from.columns().stream().allMatch(column -> column.id() != 0);
    if (!hasIds && !goesOn) {
      return Optional.empty();
    }
    Map<String, String> names = new HashMap<>(reshaping.names());
    from.laneColumn().ifPresent(names::remove);
    return Optional.of(new Reshaping(names, reshaping.fills()));
  }

  /** By column, the name that it had before, where that is known. */
  Map<String, String> formerNames() {
    Map<String, String> former = new HashMap<>();
    ofColumns().ifPresent(known -> known.names().forEach((old, next) -> former.put(next, old)));
    return former;
  }

  /** They differ only if the table went while one lane had failed. */
  private static LaneRows newest(List<LaneRows> lanes, Layout to) {
    return lanes.stream()
        .filter(rows -> rows.layout().equals(to))
        .findFirst()
        .orElse(lanes.getFirst());
  }

  static void requireFree(Database database, Name name) {
    if (database.holds("to_regclass(?) IS NOT NULL", name.sql())) {
      throw new MirrorException(
          "the target has a table " + name + " that this mirror did not make; rename or drop it");
    }
  }
}
