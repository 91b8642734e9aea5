package dev.tidemark.store.log;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The log's files. One thread appends; any may read and expire. */
public final class ChangeLog implements AutoCloseable {
  /** Where a new log begins. Zero is left to mean no position. */
  public static final long FIRST_POS = 1;

  /** The floor, and the last position up to it that is known to lie between transactions. */
  private record Floor(long expiredPos, long pos) {}

  private final Path directory;
  private final Retention retention;
  private final NavigableMap<Long, LogFile> files = new ConcurrentSkipListMap<>();
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
  private final AtomicLong expiredPos = new AtomicLong();
  private LogFile active;
  private FileChannel channel;
  private long activeSinceMillis = System.currentTimeMillis();
  private volatile Floor saved;
  private volatile long end;

  /** Opens the log, cutting off any write that a crash tore. */
  public ChangeLog(Path directory, Retention retention) throws IOException {
    this.directory = directory;
    this.retention = retention;
    DurableFiles.createDirectory(directory);
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(each -> each.toString().endsWith(LogFile.SUFFIX)).toList()) {
        LogFile file = LogFile.open(path);
        files.put(file.start(), file);
      }
    }
    if (files.isEmpty()) {
      files.put(FIRST_POS, LogFile.create(directory, FIRST_POS));
    }
    active = files.lastEntry().getValue();
    for (LogFile file : files.headMap(active.start()).values()) {
      if (file.end() != requireNonNull(files.higherKey(file.start()))) {
        throw new DamagedDataException("the log after " + file.path() + " is missing");
      }
    }
    end = active.recover();
    saved = DurableFiles.readJson(floorFile(), Floor.class).orElse(new Floor(FIRST_POS, FIRST_POS));
    expiredPos.set(Math.max(files.firstKey(), saved.expiredPos()));
    channel = FileChannel.open(active.path(), WRITE);
  }

  /** The position of the last durable commit. */
  public long end() {
    return end;
  }

  /** Positions below this one have expired. It may lie inside a transaction. */
  public long floor() {
    return Math.max(Math.max(expiredPos.get(), saved.pos()), end - retention.bytes());
  }

  /** A readable position that lies between transactions, as low as is known. */
  public long start() {
    long floor = floor();
    return floor == expiredPos.get()
        ? floor
        : Objects.requireNonNullElse(files.ceilingKey(floor), end);
  }

  /** Writes the transactions with one sync, and only then lets them be read. */
  public void append(List<byte[]> transactions) throws IOException {
    rollIfDue();
    long pos = end;
    for (byte[] bytes : transactions) {
      for (int done = 0; done < bytes.length; ) {
        int count = Math.min(buffer.remaining(), bytes.length - done);
        buffer.put(bytes, done, count);
        done += count;
        pos = buffer.hasRemaining() ? pos : drain(pos);
      }
    }
    pos = drain(pos);
    channel.force(false);
    active.noteSynced(channel, pos);
    synchronized (this) {
      end = pos;
      notifyAll();
    }
  }

  /** The bytes that follow a position that has not expired. None, if the wait runs out. */
  public Slice read(long pos, int waitMillis) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + waitMillis * 1_000_000L;
    synchronized (this) {
      for (long left = waitMillis; pos == end && left > 0; ) {
        wait(left);
        left = (deadlineNanos - System.nanoTime()) / 1_000_000;
      }
    }
    if (pos < floor()) {
      throw expired(pos);
    }
    return readKept(pos);
  }

  /** The bytes that follow a position, expired or not, as long as their file is there. */
  public Slice readKept(long pos) {
    long available = end - pos;
    Map.Entry<Long, LogFile> file = files.floorEntry(pos);
    if (file == null || available < 0) {
      throw expired(pos);
    }
    try {
      Slice bytes = file.getValue().read(pos, (int) Math.min(available, LogFile.READ_BYTES));
      if (bytes.length() == 0 && available > 0) {
        throw new DamagedDataException(file.getValue().path() + " has been cut short");
      }
      return bytes;
    } catch (NoSuchFileException _) {
      throw expired(pos);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void expireAll() {
    expiredPos.accumulateAndGet(end, Math::max);
    saveFloor();
  }

  /**
   * Returns the floor, once neither a restart nor a longer retention can lower it again. Only then
   * may the table definitions that the log below it needs be forgotten.
   */
  public synchronized long saveFloor() {
    Floor now = new Floor(expiredPos.get(), floor());
    if (!now.equals(saved)) {
      DurableFiles.writeJson(floorFile(), now);
      saved = now;
    }
    return now.pos();
  }

  private Path floorFile() {
    return directory.resolve("floor");
  }

  /** Applies the age limit, and removes expired files that lie below {@code neededPos}. */
  public void expire(long nowMillis, long neededPos) throws IOException {
    for (LogFile file : List.copyOf(files.values())) {
      long logEnd = end;
      Long next = files.higherKey(file.start());
      if (nowMillis - Files.getLastModifiedTime(file.path()).toMillis()
          > retention.age().toMillis()) {
        expiredPos.accumulateAndGet(next == null ? logEnd : next, Math::max);
      }
      if (next == null || next > floor()) {
        return;
      }
      if (next <= neededPos) {
        expiredPos.accumulateAndGet(next, Math::max);
        files.remove(file.start());
        Files.delete(file.path());
        DurableFiles.syncParent(file.path());
      }
    }
  }

  /** Whether a file has expired but is still there. */
  public boolean keepsExpiredFile() {
    Long second = files.higherKey(files.firstKey());
    return second != null && second <= floor();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private long drain(long pos) throws IOException {
    int count = buffer.flip().remaining();
    DurableFiles.writeFully(channel, buffer, active.offset(pos));
    buffer.clear();
    return pos + count;
  }

  private void rollIfDue() throws IOException {
    long nowMillis = System.currentTimeMillis();
    long bytes = end - active.start();
    if (bytes >= retention.fileBytes()
        || (bytes > 0 && nowMillis - activeSinceMillis > retention.fileMillis())) {
      channel.close();
      active = LogFile.create(directory, end);
      channel = FileChannel.open(active.path(), WRITE);
      files.put(end, active);
      activeSinceMillis = nowMillis;
    }
  }

  private StoreException expired(long pos) {
    return new StoreException(
        StoreException.Reason.EXPIRED,
        "the store's log holds positions %d to %d, and not %d".formatted(floor(), end, pos));
  }
}
