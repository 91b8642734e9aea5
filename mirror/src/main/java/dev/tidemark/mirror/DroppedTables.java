package dev.tidemark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that the pipeline took back, each table's in a table of the schema {@code
 * tidemark_dropped}. A partition's stay under its root for as long as its columns fit.
 *
 * <p>These tables are the user's to drop, so they are looked up afresh each time.
 */
final class DroppedTables {
  private static final String SCHEMA = "tidemark_dropped";

  /** Leaves room for a number within a name's 63 bytes. */
  private static final int NAME_BYTES = 50;

  private final Workshop shop;

  DroppedTables(Workshop shop) {
    this.shop = shop;
  }

  /** Returns what the name still holds once its ended lanes' rows have been moved here. */
  Holdings keepEnded(String name, Holdings holdings) {
    Holdings left = holdings;
    for (List<LaneRows> lanes = oldestEnded(left); !lanes.isEmpty(); lanes = oldestEnded(left)) {
      boolean takesTable = lanes.stream().anyMatch(LaneRows::stored);
      keep(name, takesTable ? left.storage() : null, lanes, left.lastRoot());
      List<LaneRows> others = new ArrayList<>(left.lanes());
      lanes.forEach(others::remove);
      left = (takesTable ? left.with(null) : left).withLanes(others);
    }
    return left;
  }

  /** The lanes of the earliest table or copy that has ended. */
  private static List<LaneRows> oldestEnded(Holdings holdings) {
    List<LaneRows> found = new ArrayList<>();
    for (LaneRows rows : holdings.lanes()) {
      boolean belongs = found.stream().allMatch(other -> areOfOneCopy(rows, other));
      if (rows.end() != null && belongs) {
        found.add(rows);
      }
    }
    return found;
  }

  private static boolean areOfOneCopy(LaneRows one, LaneRows other) {
    return (one.stored() && other.stored())
        || (one.lane() != other.lane()
            && one.layout().identity().equals(other.layout().identity())
            && one.layout().lanes() == other.layout().lanes());
  }

  private void keep(
      String name, @Nullable Storage storage, List<LaneRows> lanes, @Nullable Name root) {
    LaneRows last = lanes.getLast();
    LaneRows.End end = requireNonNull(last.end());
    String identity = last.layout().identity();
    Name kept =
        new Name(SCHEMA, shortened(Name.parse(name).table()) + "_" + shop.records().nextNumber());
    StoredTable table = Settlement.of(shop, storage, lanes, last.layout(), kept).table();
    Database database = shop.database();
    String same = "EXISTS (SELECT FROM tidemark_mirror.dropped WHERE identity = ?";
    // A name that is loaded again brings its whole history again.
    boolean repeats =
        database.holds(same + " AND name = ? AND pos = ?)", identity, name, end.pos());
    if ((repeats || table.isEmpty()) && Ddl.drop(table)) {
      return;
    }
    // A second copy of one table would count its rows twice.
    boolean isFirst = !database.holds(same + " AND root IS NOT NULL)", identity);
    database.run(
        "INSERT INTO tidemark_mirror.dropped VALUES (?, ?, ?, ?, ?::regclass, ?, ?, ?)",
        name,
        root != null && isFirst ? root.toString() : null,
        label(end.origin()),
        end.pos(),
        kept.sql(),
        kept.sql(),
        identity,
        Records.json(Ddl.hang(table, null).storage()));
  }

  /** The table has a whole copy again, so the rows that it had before are not its last. */
  void discardFormerCopies(String identity) {
    for (StoredTable table :
        find("identity = ? AND origin = ?", identity, label(Change.Origin.RECOPY))) {
      if (!Ddl.drop(table)) {
        table.emptyAllBut(List.of());
      }
    }
    forgetLost();
  }

  /** That of the root's latest dropped partition. */
  Optional<Layout> layoutUnder(Name root) {
    return under(root).stream().map(table -> table.storage().layout()).reduce((_, later) -> later);
  }

  void releaseFrom(Name root) {
    under(root).forEach(table -> save(Ddl.hang(table, null)));
  }

  /** One whose rows do not fit the new types stays as it is. */
  void reshapeUnder(Name root, Settlement example) {
    for (StoredTable table : under(root)) {
      Layout from = table.storage().layout();
      Layout leaf = example.table().storage().layout();
      Layout to = leaf.forKin(leaf.key(), from.lanes());
      shop.database().attempt(() -> save(Ddl.reshape(table, example.forKin(from, to), to)));
    }
  }

  /** One whose columns differ from the root's stays outside, unless it only lacks some. */
  void hangUnder(Storage root) {
    for (StoredTable table : under(root.name())) {
      if (table.storage().parent() == null) {
        shop.database()
            .attempt(() -> save(Ddl.hang(withColumnsOf(root.layout(), table), root.name())));
      }
    }
  }

  /** A column that only the table has may be one of the missing ones, under its former name. */
  private static StoredTable withColumnsOf(Layout root, StoredTable table) {
    Layout own = table.storage().layout();
    Layout from = own.forKin(own.key(), own.lanes());
    Layout to = root.forKin(from.key(), from.lanes());
    return to.columns().containsAll(from.columns())
        ? Ddl.reshape(table, Reshaping.guessed(from, to), to)
        : table;
  }

  private List<StoredTable> under(Name root) {
    forgetLost();
    return find("root = ?", root.toString());
  }

  private void forgetLost() {
    shop.database().run("DELETE FROM tidemark_mirror.dropped WHERE " + Records.IS_LOST);
  }

  private List<StoredTable> find(String condition, Object... values) {
    return shop.database()
        .list(
            row -> new StoredTable(shop, Records.read(row.getString(1), Storage.class)),
            "SELECT details FROM tidemark_mirror.dropped WHERE NOT (%s) AND %s ORDER BY pos"
                .formatted(Records.IS_LOST, condition),
            values);
  }

  private void save(StoredTable table) {
    shop.database()
        .run(
            "UPDATE tidemark_mirror.dropped SET details = ? WHERE stored_as = ?",
            Records.json(table.storage()),
            table.storage().name().sql());
  }

  private static String label(Change.Origin origin) {
    return origin.name().toLowerCase(Locale.ROOT);
  }

  private static String shortened(String name) {
    String rest = name;
    while (rest.getBytes(UTF_8).length > NAME_BYTES) {
      rest = rest.substring(0, rest.offsetByCodePoints(rest.length(), -1));
    }
    return rest;
  }
}
