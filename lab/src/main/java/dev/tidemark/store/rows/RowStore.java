package dev.tidemark.store.rows;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.Fields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB, without its write-ahead log. A durable store never flushes by itself: it is flushed only
 * together with a checkpoint, so what is on disk always agrees with the checkpoint on disk.
 */
public final class RowStore implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 64 << 20;
  private static final long MEMTABLE_FILTER_BYTES = 1 << 20;
  private static final long NEVER_FULL_BYTES = 64L << 30;
  private static final long CACHE_BYTES = 512 << 20;

  /** Below every row's key, as no storage has the id zero. */
  private static final byte[] CHECKPOINT_KEY = new byte[Long.BYTES];

  static final KeyRange ALL_ROWS =
      new KeyRange(KeyRange.ofStorage(0).to(), new byte[] {(byte) 0xFF});

  /** A call into RocksDB. */
  interface Call<T> {
    T run() throws RocksDBException;
  }

  /**
   * Once a full disk has room again, RocksDB would flush all rows by itself, with no checkpoint. So
   * a failure in the background is final, and the next start recovers from the log. For a flush,
   * RocksDB's binding cannot name the reason, prints that, and refuses without asking this.
   */
  private static final class NoRecovery extends AbstractEventListener {
    NoRecovery() {
      super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
    }

    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
      return false;
    }
  }

  private final NoRecovery noRecovery = new NoRecovery();
  private final Cache cache = new LRUCache(CACHE_BYTES);
  private final BloomFilter filter = new BloomFilter(10);
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Options options = new Options();
  private final RocksDB database;

  /**
   * A store that is not durable starts empty. The native library is unpacked beside the folder, as
   * every crash would leave another copy in the temporary one.
   */
  public static RowStore open(Path directory, boolean durable) throws IOException {
    NativeLibraryLoader.getInstance()
        .loadLibrary(requireNonNull(directory.toAbsolutePath().getParent()).toString());
    RocksDB.loadLibrary();
    return new RowStore(directory, durable);
  }

  private RowStore(Path directory, boolean durable) {
    options
        .setCreateIfMissing(true)
        .setListeners(List.of(noRecovery))
        .setMaxBgErrorResumeCount(0)
        .setWriteBufferSize(durable ? NEVER_FULL_BYTES : MEMTABLE_BYTES)
        .setMemtableWholeKeyFiltering(true)
        .setMemtablePrefixBloomSizeRatio(
            (double) MEMTABLE_FILTER_BYTES / (durable ? NEVER_FULL_BYTES : MEMTABLE_BYTES))
        .setEnableWriteThreadAdaptiveYield(false)
        .setArenaBlockSize(1 << 20)
        .setMaxWriteBufferNumber(6)
        .setAvoidFlushDuringShutdown(true)
        .setUnorderedWrite(true)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(8)
        .setMaxSubcompactions(4)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60)
        .setAllowFAllocate(false)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setBlockSize(8 << 10));
    database =
        call(() -> {
          if (!durable) {
            RocksDB.destroyDB(directory.toString(), options);
          }
          return RocksDB.open(options, directory.toString());
        });
  }

  /** The latest copies under a key of the table, generated or stored. */
  public Copies current(Table table, byte[] key) {
    byte[] value = call(() -> database.get(key));
    if (value != null) {
      return Copies.decode(Slice.of(value));
    }
    Slice generated = table.generatedAt(key);
    return generated == null ? Copies.NONE : new Copies(1, generated);
  }

  public Optional<Checkpoint> checkpoint() {
    return Optional.ofNullable(call(() -> database.get(CHECKPOINT_KEY)))
        .map(sealed -> Checkpoint.decode(Slice.of(sealed)));
  }

  /** Begins to write everything to disk. No commit may be half applied during the call. */
  public void startFlush(Checkpoint checkpoint) {
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      call(() -> {
        database.put(writeOptions, CHECKPOINT_KEY, checkpoint.encode());
        database.flush(flush);
        return this;
      });
    }
  }

  public boolean isFlushing() {
    return property("rocksdb.num-immutable-mem-table") > 0;
  }

  public boolean needsFlush() {
    return property("rocksdb.cur-size-active-mem-table") > MEMTABLE_BYTES;
  }

  private long property(String name) {
    return call(() -> {
      if (database.getLongProperty("rocksdb.background-errors") > 0) {
        throw new RocksDBException(
            "they could not be written, as on a full disk; see " + database.getName() + "/LOG");
      }
      return database.getLongProperty(name);
    });
  }

  /** Stores entries as {@link View#copyEntries} gave them. */
  public void putEntries(Slice entries) {
    ByteReader in = new ByteReader(entries);
    write(batch -> {
      while (in.hasMore()) {
        batch.put(Fields.required(in).toArray(), Fields.required(in).toArray());
      }
    });
  }

  public void deleteAll() {
    delete(ALL_ROWS);
  }

  public void deleteStorage(long storage) {
    delete(KeyRange.ofStorage(storage));
  }

  /** Fills a batch. */
  interface Filler {
    void fill(WriteBatch batch) throws RocksDBException;
  }

  void write(Filler filler) {
    try (WriteBatch batch = new WriteBatch()) {
      call(() -> {
        filler.fill(batch);
        database.write(writeOptions, batch);
        return this;
      });
    }
  }

  RocksDB database() {
    return database;
  }

  static <T> T call(Call<T> call) {
    try {
      return call.run();
    } catch (RocksDBException e) {
      throw new UncheckedIOException("the store's rows: " + e.getMessage(), new IOException(e));
    }
  }

  /** No other thread may be using the store. */
  @Override
  public void close() {
    try (noRecovery;
        cache;
        filter;
        writeOptions;
        options) {
      database.close();
    }
  }

  private void delete(KeyRange range) {
    write(batch -> batch.deleteRange(range.from(), range.to()));
  }
}
