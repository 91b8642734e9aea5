package dev.tidemark.store.rows;

import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Changes to rows that are written together, by several threads if there are many. All changes to
 * one key fall to one thread, in order. Images must stay valid until {@link #write}.
 */
final class RowBatch {
  private static final int MAX_STRIPES = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int CHANGES_PER_STRIPE = 100;
  private static final int MAX_CHANGES = 100_000;

  private static final class Change {
    final Table table;
    final Slice key;
    final int hash;
    final Slice image;
    long delta;

    Change(Table table, byte[] key, Slice image, long delta) {
      this.table = table;
      this.key = Slice.of(key);
      this.hash = this.key.hashCode() >>> 1;
      this.image = image;
      this.delta = delta;
    }
  }

  private final RowStore rows;
  private final List<Change> changes = new ArrayList<>();

  RowBatch(RowStore rows) {
    this.rows = rows;
  }

  /** Adds copies of a row, or removes them if {@code delta} is negative. */
  void add(Table table, Slice image, long delta) {
    for (byte[] key : table.keys(image)) {
      changes.add(new Change(table, key, image, delta));
    }
    if (changes.size() >= MAX_CHANGES) {
      write();
    }
  }

  void write() {
    if (changes.isEmpty()) {
      return;
    }
    int stripes = Math.clamp(changes.size() / CHANGES_PER_STRIPE, 1, MAX_STRIPES);
    IntStream.range(0, stripes)
        .parallel()
        .forEach(stripe -> rows.write(batch -> fill(batch, stripe, stripes)));
    changes.clear();
  }

  private void fill(WriteBatch batch, int stripe, int stripes) throws RocksDBException {
    Map<Slice, Change> folded = new LinkedHashMap<>();
    for (Change change : changes) {
      if (change.hash % stripes == stripe) {
        Change earlier = folded.put(change.key, change);
        if (earlier != null && !change.table.keyed()) {
          change.delta += earlier.delta;
        }
      }
    }
    for (Change change : folded.values()) {
      byte[] key = change.key.array();
      long count =
          change.table.keyed()
              ? Math.max(0, change.delta)
              : rows.current(change.table, key).count() + change.delta;
      if (count < 0) {
        throw new IllegalStateException("the log removes a row that " + change.table + " lacks");
      } else if (count > 0) {
        batch.put(key, new Copies(count, change.image).encode());
      } else if (change.table.generatedAt(key) != null) {
        batch.put(key, Copies.NONE.encode());
      } else {
        batch.delete(key);
      }
    }
  }
}
