package dev.tidemark.store.commit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.rows.Copies;
import dev.tidemark.store.rows.RowStore;
import dev.tidemark.store.rows.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One table as one transaction sees it: the latest rows, with its own changes on top.
 *
 * <p>A keyed row is locked before it is read. Keyless rows are added with no lock, and removed by
 * reserving so many copies, so writers of identical rows wait for each other only when the copies
 * run out.
 */
final class OwnRows {
  private static final class Row {
    /** Read once, under the lock, for a keyed row. */
    Copies stored = Copies.NONE;

    long taken;
    Copies added = Copies.NONE;
  }

  private Table table;
  private final RowStore rows;
  private final HeldLocks heldLocks;
  private final Map<Slice, Row> touched = new HashMap<>();

  OwnRows(Table table, RowStore rows, HeldLocks heldLocks) {
    this.table = table;
    this.rows = rows;
    this.heldLocks = heldLocks;
  }

  Table table() {
    return table;
  }

  /** Takes on a later definition with the same storage. */
  void redefine(Table now) {
    table = now;
  }

  /** The copies that have this primary key. */
  Copies at(byte[] key) {
    Row row = row(Slice.of(key));
    Copies stored = table.keyed() ? row.stored : rows.current(table, key);
    long count = stored.count() - row.taken + row.added.count();
    return new Copies(count, row.added.count() > 0 ? row.added.image() : stored.image());
  }

  /** How many stored copies of the row this transaction has removed. */
  long taken(Slice image) {
    Row row = touched.isEmpty() ? null : touched.get(Slice.of(table.primaryKey(image)));
    return row == null ? 0 : row.taken;
  }

  List<Copies> added() {
    return touched.values().stream().map(row -> row.added).filter(own -> own.count() > 0).toList();
  }

  void add(Slice image, long count) {
    table.check(image);
    Row row = row(Slice.of(table.primaryKey(image)));
    if (table.keyed() && row.stored.count() - row.taken + row.added.count() + count > 1) {
      throw new StoreException(
          StoreException.Reason.DUPLICATE, table + " already has a row with this key");
    }
    row.added = new Copies(row.added.count() + count, image);
  }

  /** The copies were found without a lock, so the transaction starts again if they are gone. */
  void remove(Slice image, long count) {
    Slice key = Slice.of(table.primaryKey(image));
    Row row = row(key);
    long own = Math.min(count, row.added.count());
    if (own > 0 && !row.added.image().equals(image)) {
      // A rival has deleted the row that was found, and an own one has its key now.
      throw new Conflict();
    }
    row.added = new Copies(row.added.count() - own, row.added.image());
    // The reservation comes before the read: a rival that it misses has already changed what is
    // stored.
    // Own copies are reserved too, as they are stored for a while if the commit is applied in
    // parts.
    long reservedByOthers = table.keyed() ? 0 : heldLocks.reserve(key, count);
    if (own == count) {
      return;
    }
    Copies stored = table.keyed() ? row.stored : rows.current(table, key.array());
    row.taken += count - own;
    if (!stored.image().equals(image) || stored.count() - reservedByOthers < row.taken) {
      throw new Conflict();
    }
  }

  private Row row(Slice key) {
    Row row = touched.get(key);
    if (row == null) {
      row = new Row();
      if (table.keyed()) {
        heldLocks.lock(key);
        row.stored = rows.current(table, key.array());
      }
      touched.put(key, row);
    }
    return row;
  }
}
