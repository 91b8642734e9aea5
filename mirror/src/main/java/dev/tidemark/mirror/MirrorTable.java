package dev.tidemark.mirror;

import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes the changes of one name, and stores them where no reader sees them. */
final class MirrorTable {
  /** Enough for a COPY to be worth its round trips. */
  private static final int LOADED_ROWS = 4_000;

  /** Fewer are not worth a table of their own, as a transaction cannot make thousands. */
  private static final int FEWEST_LOADED_ROWS = 500;

  /** A lane's rows in memory, with the schema that they came with. */
  private record Buffer(Schema schema, Set<String> columns, BufferedRows rows) {}

  final String name;
  Holdings holdings;
  TableStatus status;

  /** After a refusal by the target, when it is worth another try. */
  long retryNanos = System.nanoTime();

  private final Workshop shop;
  private final Map<Integer, Buffer> buffers = new HashMap<>();
  private @Nullable Schema lastSchema;
  private @Nullable Layout lastLayout;

  MirrorTable(Workshop shop, String name, Holdings holdings, TableStatus status) {
    this.shop = shop;
    this.name = name;
    this.holdings = holdings;
    this.status = status;
  }

  /** For a change that has rows. */
  @SuppressWarnings("ReferenceEquality") // A record for each row is too often to compare columns.
  void take(Change change) {
    Buffer buffer = buffers.get(change.lane());
    if (buffer == null || buffer.schema != change.schema()) {
      buffer = begin(change.lane(), change.schema(), buffer);
    }
    noteUndescribed(change.lane(), buffer, change.before());
    noteUndescribed(change.lane(), buffer, change.after());
    if (change.before() != null) {
      buffer.rows.add(change.before(), -change.count());
    }
    if (change.after() != null && change.op() == Change.Op.READ && isHidden()) {
      if (buffer.rows.load(change.after(), change.count()) >= LOADED_ROWS) {
        store(change.lane());
      }
    } else if (change.after() != null) {
      buffer.rows.add(change.after(), change.count());
    }
  }

  private void noteUndescribed(int lane, Buffer buffer, @Nullable Map<String, Object> row) {
    for (String column : row == null ? Set.<String>of() : row.keySet()) {
      if (!buffer.columns.contains(column)) {
        LaneRows rows = holdings.open(lane).orElseThrow();
        if (rows.undescribed() == null) {
          holdings = holdings.replace(rows, rows.lacking(column));
        }
      }
    }
  }

  void alter(Change change) {
    store(change.lane());
    Layout layout = layoutOf(change.schema());
    Alteration alteration = requireNonNull(change.alteration());
    Optional<Layout> former = holdings.open(change.lane()).map(LaneRows::layout);
    holdings = holdings.releasing(releasedNames(alteration, former, layout), change.pos());
    holdings
        .open(change.lane())
        .ifPresent(rows -> holdings = holdings.replace(rows, rows.altered(alteration, layout)));
  }

  /**
   * Release 0.8.0 has a column of another type among the dropped ones, but that keeps its name and
   * its id. The former layout is not known if the lane has had no row.
   */
  private static List<String> releasedNames(
      Alteration alteration, Optional<Layout> former, Layout next) {
    Predicate<String> isOnlyRetyped =
        name ->
            next.column(name).isPresent()
                && !alteration.rename().containsValue(name)
                && !alteration.add().containsKey(name)
                && former
                    .flatMap(layout -> layout.column(name))
                    .filter(
                        old -> old.id() != 0 && old.id() != next.column(name).orElseThrow().id())
                    .isEmpty();
    return Stream.concat(
            alteration.drop().stream().filter(isOnlyRetyped.negate()),
            alteration.rename().keySet().stream())
        .toList();
  }

  void truncate(Change change, boolean keepsRows) {
    if (keepsRows) {
      store(change.lane());
      LaneRows.End end = new LaneRows.End(change.origin(), change.pos(), change.schema().pos());
      holdings
          .open(change.lane())
          .ifPresent(rows -> holdings = holdings.replace(rows, rows.ended(end)));
    } else {
      buffers.remove(change.lane());
      discard(rows -> rows.lane() == change.lane() && rows.end() == null);
    }
  }

  /** A visible table keeps the rows until its next exact cut. */
  void discard(Predicate<LaneRows> unwanted) {
    List<LaneRows> gone = holdings.lanes().stream().filter(unwanted).toList();
    for (LaneRows rows : gone) {
      PendingRows.drop(shop.database(), rows);
      holdings = holdings.replace(rows, null);
    }
    Storage storage = holdings.storage();
    if (storage != null && storage.hidden() && gone.stream().anyMatch(LaneRows::stored)) {
      StoredTable table = new StoredTable(shop, storage);
      List<Integer> left =
          holdings.lanes().stream().filter(LaneRows::stored).map(LaneRows::lane).toList();
      if (left.isEmpty() && Ddl.drop(table)) {
        holdings = holdings.with(null);
      } else {
        table.emptyAllBut(left);
      }
    }
  }

  /** Empties the memory into the target. */
  void store() {
    List.copyOf(buffers.keySet()).forEach(this::store);
  }

  Collection<BufferedRows> buffered() {
    return buffers.values().stream().map(Buffer::rows).toList();
  }

  /** Call once they have been applied. */
  void forgetBuffered() {
    buffers.clear();
  }

  @SuppressWarnings("ReferenceEquality")
  Layout layoutOf(Schema schema) {
    if (lastLayout == null || schema != lastSchema) {
      lastLayout = Layout.of(schema, shop.types());
      lastSchema = schema;
    }
    return lastLayout;
  }

  private Buffer begin(int lane, Schema schema, @Nullable Buffer former) {
    Layout layout = layoutOf(schema);
    LaneRows rows = holdings.open(lane).orElse(null);
    if (rows == null) {
      holdings = holdings.replace(null, LaneRows.of(lane, layout, false));
    } else if (!rows.layout().equals(layout)) {
      store(lane);
      LaneRows stored = holdings.open(lane).orElseThrow();
      holdings = holdings.replace(stored, stored.under(layout));
    }
    boolean goesOn = former != null && buffers.containsKey(lane);
    Buffer buffer =
        new Buffer(
            schema,
            new HashSet<>(layout.names()),
            goesOn ? requireNonNull(former).rows : new BufferedRows(lane));
    buffers.put(lane, buffer);
    return buffer;
  }

  /** Whether readers have yet to see a table of this name. */
  boolean isHidden() {
    Storage storage = holdings.storage();
    return storage == null || storage.hidden();
  }

  private void store(int lane) {
    Buffer buffer = buffers.remove(lane);
    if (buffer == null) {
      return;
    }
    LaneRows rows = holdings.open(lane).orElseThrow();
    List<BufferedRows.Row> added = buffer.rows.added();
    if (holdings.storage() == null
        && added.size() >= FEWEST_LOADED_ROWS
        && rows.fits(rows.layout())
        && shop.loads().begin(name)) {
      String schema = buffer.schema.schemaName();
      holdings = holdings.with(StoredTable.createHidden(shop, schema, rows.layout()).storage());
    }
    LaneRows next = PendingRows.append(shop, rows, buffer.rows.removed());
    if (mayLoad(rows) && shop.loads().begin(name)) {
      new StoredTable(shop, requireNonNull(holdings.storage())).copy(lane, added);
      next = next.asStored();
    } else {
      next = PendingRows.append(shop, next, added);
    }
    holdings = next.equals(rows) ? holdings : holdings.replace(rows, next);
  }

  /** Whether its new rows can go straight into the stored table. */
  private boolean mayLoad(LaneRows rows) {
    Storage storage = holdings.storage();
    return storage != null
        && storage.hidden()
        && rows.fits(storage.layout())
        && (rows.stored()
            || holdings.lanes().stream().noneMatch(other -> other.stored() && other.end() != null));
  }
}
