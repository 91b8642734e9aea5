package dev.tidemark.mirror;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored table that has been brought up to date with its pending rows and alters.
 *
 * @param from the layout that it had
 */
record Settlement(StoredTable table, Layout from, Reshaping reshaping) {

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
    return new Settlement(named ? table : Ddl.rename(table, name), from, reshaping);
  }

  /** The like of this partition's reshaping, for its root or a partition that was dropped. */
  Reshaping forKin(Layout kin, Layout to) {
    return reshaping.forKin(from, table.storage().layout(), kin, to);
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
