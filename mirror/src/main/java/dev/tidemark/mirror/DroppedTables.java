package dev.tidemark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Change;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the rows that the pipeline took back, each table's in a table of the schema {@code
 * tidemark_dropped}. {@link KeptPartitions} decides which of them stand under a root.
 *
 * <p>These tables are the user's to drop, so they are looked up afresh each time.
 */
final class DroppedTables {
  private static final String SCHEMA = "tidemark_dropped";

  /** Leaves room for a number within a name's 63 bytes. */
  private static final int NAME_BYTES = 50;

  /** One that stands under a root, or is yet to. */
  record Kept(TableId id, Storage storage) {}

  private final Workshop shop;

  DroppedTables(Workshop shop) {
    this.shop = shop;
  }

  /**
   * Moves the rows of the name's ended lanes here.
   *
   * @param staysInUse whether another table or a root has the name now
   * @param releasedNames as {@link Holdings#releasedNames}, of its root
   */
  void keepEnded(
      MirrorTable table,
      boolean staysInUse,
      Map<String, Long> releasedNames,
      KeptPartitions partitions) {
    while (table.holdings.haveEndedLanes()) {
      Holdings holdings = table.holdings;
      List<LaneRows> lanes = oldestEnded(holdings);
      Storage storage = lanes.stream().anyMatch(LaneRows::stored) ? holdings.storage() : null;
      Name root = holdings.lastRoot();
      boolean wasUnderRoot = storage != null && root != null && root.equals(storage.parent());
      if (storage != null) {
        // What users have built on the table stays with its name.
        StoredTable stored = new StoredTable(shop, storage);
        if (!storage.hidden() && (staysInUse || Belongings.hasDependents(stored))) {
          storage = Belongings.hiddenCopy(stored).storage();
        } else {
          holdings = holdings.with(null);
        }
      }
      List<LaneRows> others = new ArrayList<>(holdings.lanes());
      lanes.forEach(others::remove);
      table.holdings = holdings.withLanes(others);

      LaneRows last = lanes.getLast();
      LaneRows.End end = requireNonNull(last.end());
      TableId id = new TableId(table.name, last.layout().identity(), root);
      Layout layout =
          last.layout()
              .withTextIn(column -> lanes.stream().anyMatch(rows -> rows.mayMixTypesIn(column)));
      Settlement done = Settlement.of(shop, storage, lanes, layout, nextName(table.name));
      StoredTable kept = Ddl.hang(done.table(), null);
      if (record(id, end, kept) && root != null) {
        Set<String> doubtful = new HashSet<>(releasedNames.keySet());
        doubtful.removeIf(name -> requireNonNull(releasedNames.get(name)) <= end.describedPos());
        partitions.admit(
            new Kept(id, kept.storage()),
            end.origin(),
            new KeptColumns(wasUnderRoot ? done.formerNames() : Map.of(), doubtful));
      }
    }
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

  private Name nextName(String name) {
    return new Name(
        SCHEMA, shortened(Name.parse(name).table()) + "_" + shop.records().nextNumber());
  }

  /** Returns false, having dropped the table, if it has nothing to keep. */
  private boolean record(TableId id, LaneRows.End end, StoredTable table) {
    // A name that is loaded again brings its whole history again.
    boolean repeats =
        shop.database()
            .holds(
                "EXISTS (SELECT FROM tidemark_mirror.dropped WHERE identity = ? AND name = ? AND pos = ?)",
                id.identity(),
                id.name(),
                end.pos());
    if ((repeats || table.isEmpty()) && Ddl.drop(table)) {
      return false;
    }
    String storedAs = table.storage().name().sql();
    shop.database()
        .run(
            "INSERT INTO tidemark_mirror.dropped VALUES (?, ?, ?, ?, ?::regclass, ?, ?, ?)",
            id.name(),
            Objects.toString(id.root(), null),
            label(end.origin()),
            end.pos(),
            storedAs,
            storedAs,
            id.identity(),
            Records.json(table.storage()));
    return true;
  }

  /** The table has a whole copy again, so the rows that it had before are not its last. */
  void discardFormerCopies(String identity) {
    for (Storage storage :
        select(
            DroppedTables::storage,
            "identity = ? AND origin = ?",
            identity,
            label(Change.Origin.RECOPY))) {
      StoredTable table = new StoredTable(shop, storage);
      if (!Ddl.drop(table)) {
        table.emptyAllBut(List.of());
      }
    }
    forgetLost();
  }

  /** The roots that have a kept table which the source may have again. */
  Set<String> rootsOfLive(LivePartitions live) {
    return shop
        .database()
        .list(
            DroppedTables::id,
            "SELECT name, identity, root FROM tidemark_mirror.dropped WHERE root IS NOT NULL")
        .stream()
        .filter(table -> live.find(table).isPresent())
        .map(table -> String.valueOf(table.root()))
        .collect(Collectors.toSet());
  }

  boolean hasAnyUnder(String root) {
    return shop.database()
        .holds("EXISTS (SELECT FROM tidemark_mirror.dropped WHERE root = ?)", root);
  }

  List<Kept> under(Name root) {
    forgetLost();
    return select(DroppedTables::kept, "root = ?", root.toString());
  }

  /** Those under any root that may be the same table. */
  List<Kept> earlierCopiesOf(Kept table) {
    return select(
            DroppedTables::kept,
            "root IS NOT NULL AND stored_as <> ? AND (name = ? OR ? IN (identity, split_part(identity, '@', 1)))",
            table.storage.name().sql(),
            table.id.name(),
            table.id.relation())
        .stream()
        .filter(other -> other.id.mayBe(table.id))
        .toList();
  }

  /** Someone has dropped or renamed the root. They return to the one that is made in its place. */
  void releaseFrom(Name root) {
    under(root).forEach(table -> save(Ddl.hang(new StoredTable(shop, table.storage), null)));
  }

  void save(StoredTable table) {
    shop.database()
        .run(
            "UPDATE tidemark_mirror.dropped SET details = ? WHERE stored_as = ?",
            Records.json(table.storage()),
            table.storage().name().sql());
  }

  void forgetRoot(Kept table, String note) {
    shop.database()
        .run(
            "UPDATE tidemark_mirror.dropped SET root = NULL, note = ? WHERE stored_as = ?",
            note,
            table.storage.name().sql());
  }

  private void forgetLost() {
    shop.database().run("DELETE FROM tidemark_mirror.dropped WHERE " + Records.IS_LOST);
  }

  /** By the positions at which they ended. */
  private <T> List<T> select(Database.RowReader<T> reader, String condition, Object... values) {
    return shop.database()
        .list(
            reader,
            "SELECT * FROM tidemark_mirror.dropped WHERE %s AND NOT (%s) ORDER BY pos"
                .formatted(condition, Records.IS_LOST),
            values);
  }

  private static Kept kept(ResultSet row) throws SQLException {
    return new Kept(id(row), storage(row));
  }

  private static TableId id(ResultSet row) throws SQLException {
    return new TableId(
        row.getString("name"), row.getString("identity"), Name.parse(row.getString("root")));
  }

  private static Storage storage(ResultSet row) throws SQLException {
    return Records.read(row.getString("details"), Storage.class);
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
