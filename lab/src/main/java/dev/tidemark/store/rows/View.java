package dev.tidemark.store.rows;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksIterator;

/** The catalog and rows between two groups of commits. Each holder closes it once. */
public final class View implements AutoCloseable {
  private static final int COPY_FRAME_BYTES = 1 << 20;

  /** Receives a scan's rows, which are valid only during the call. */
  public interface RowVisitor {
    /** Returns whether to go on. */
    boolean visit(long copies, Slice image);
  }

  private final RowStore rows;
  private final org.rocksdb.Snapshot snapshot;
  private final Tables tables;
  private final long replayPos;
  private final AtomicInteger holders = new AtomicInteger(1);

  View(RowStore rows, Tables tables, long replayPos) {
    this.rows = rows;
    this.snapshot = rows.database().getSnapshot();
    this.tables = tables;
    this.replayPos = replayPos;
  }

  public Tables tables() {
    return tables;
  }

  /** The view has every commit at or below this position. */
  public long replayPos() {
    return replayPos;
  }

  /** Adds a holder. The caller must make sure that there still is one. */
  public View retain() {
    holders.incrementAndGet();
    return this;
  }

  /** Visits the rows in the order of their values. Returns false if the visitor stopped it. */
  public boolean scan(Table table, KeyRange range, RowVisitor visitor) {
    if (range.isEmpty()) {
      return true;
    }
    GeneratedScan generated =
        table.generatedRows() == 0 ? null : new GeneratedScan(table, range, visitor);
    try (Entries entries = new Entries(range)) {
      for (entries.iterator.seek(range.from()); entries.isValid(); entries.iterator.next()) {
        if (generated != null && !generated.passBelow(entries.iterator.key())) {
          return false;
        }
        Copies copies = Copies.decode(entries.value());
        if (copies.count() > 0 && !visitor.visit(copies.count(), copies.image())) {
          return false;
        }
      }
    }
    return generated == null || generated.passRest();
  }

  /** The last stored row in the range. */
  Optional<Slice> last(KeyRange range) {
    try (Entries entries = new Entries(range)) {
      for (entries.iterator.seekToLast(); entries.isValid(); entries.iterator.prev()) {
        Copies copies = Copies.decode(entries.value());
        if (copies.count() > 0) {
          return Optional.of(copies.image());
        }
      }
      return Optional.empty();
    }
  }

  /** Gives every stored entry, in runs of a sized key and a sized value. */
  public void copyEntries(Consumer<Slice> frames) {
    ByteWriter out = new ByteWriter(COPY_FRAME_BYTES);
    try (Entries entries = new Entries(RowStore.ALL_ROWS)) {
      for (entries.iterator.seekToFirst(); entries.isValid(); entries.iterator.next()) {
        out.writeSized(Slice.of(entries.iterator.key()));
        out.writeSized(entries.value());
        if (out.length() >= COPY_FRAME_BYTES) {
          frames.accept(out.slice());
          out.setLength(0);
        }
      }
    }
    frames.accept(out.slice());
  }

  @Override
  public void close() {
    if (holders.decrementAndGet() == 0) {
      rows.database().releaseSnapshot(snapshot);
    }
  }

  /** An iterator with the native objects that must outlive it. */
  private final class Entries implements AutoCloseable {
    final RocksIterator iterator;
    private final org.rocksdb.Slice lower;
    private final org.rocksdb.Slice upper;
    private final ReadOptions options = new ReadOptions();
    private byte[] buffer = new byte[512];

    Entries(KeyRange range) {
      lower = new org.rocksdb.Slice(range.from());
      upper = new org.rocksdb.Slice(range.to());
      options
          .setSnapshot(snapshot)
          .setIterateLowerBound(lower)
          .setIterateUpperBound(upper)
          .setFillCache(false);
      iterator = rows.database().newIterator(options);
    }

    /** A scan that ends because of an error must not pass for a complete one. */
    boolean isValid() {
      return iterator.isValid()
          || RowStore.call(() -> {
            iterator.status();
            return false;
          });
    }

    Slice value() {
      int length = iterator.value(buffer);
      if (length > buffer.length) {
        buffer = iterator.value();
      }
      return new Slice(buffer, 0, length);
    }

    @Override
    public void close() {
      try (lower;
          upper;
          options) {
        iterator.close();
      }
    }
  }
}
