package dev.tidemark.source.postgres.read;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.source.HeldEvents;
import dev.tidemark.source.RowSink;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets an index build pass a scan. A build waits for the transactions that had older snapshots when
 * it looked, and the watchdog soon ends those. So a thread watches for such a wait, and moves the
 * snapshot to a new transaction, which the build does not wait for.
 *
 * <p>The new index may lack rows that the snapshot sees, but a read by ctid uses none. Values out
 * of line are found by an index, so a rebuild of that one is not let pass.
 *
 * <p>The connection must be free several times a second, however slowly rows are taken. So a piece
 * is read in short statements, each of which has ended before its rows are handed on. A frozen node
 * renews nothing, and its reads are ended as ever.
 */
final class SnapshotRenewer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRenewer.class);
  private static final Duration LOOK = Duration.ofMillis(75);
  private static final long STATEMENT_BYTES = 1 << 20;
  private static final long MOST_PAGES = 256;
  private static final String IS_AWAITED =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_lock_status())
      SELECT true FROM locks own JOIN locks waiter USING (virtualxid)
      WHERE own.pid = pg_backend_pid() AND NOT waiter.granted AND NOT EXISTS (
        SELECT FROM locks held JOIN locks wanted USING (pid)
        WHERE held.relation = ?::oid AND held.mode = 'ShareUpdateExclusiveLock'
          AND wanted.locktype = 'virtualxid' AND NOT wanted.granted)
      """;

  /** Reads the rows of a stretch of pages in one statement. */
  interface Pages {
    void read(long from, long end, Consumer<Slice> images);
  }

  private final ReentrantLock turn = new ReentrantLock(true);
  private final Database database;
  private final long toastRelation;
  private final Path spillDirectory;
  private final Runnable renew;
  private volatile boolean isClosed;

  /**
   * If {@code renew} throws, it must have left the snapshot as it was, or closed the connection.
   */
  SnapshotRenewer(Database database, long toastRelation, Path spillDirectory, Runnable renew) {
    this.database = database;
    this.toastRelation = toastRelation;
    this.spillDirectory = spillDirectory;
    this.renew = renew;
    Thread.ofPlatform().name("snapshot-renewer").daemon().start(this::watch);
  }

  void read(long from, long end, Pages source, Consumer<Slice> images) {
    RowSink sink = RowSink.of(images);
    try (HeldEvents held = new HeldEvents(spillDirectory)) {
      long pages = 1;
      long at = from;
      do {
        long first = at;
        long next = Math.min(end, at + pages);
        Holder holder = new Holder(held, sink);
        inTurn(() -> source.read(first, next, holder));
        held.drain((_, _, _, image, _) -> sink.accept(requireNonNull(image)));
        pages =
            Math.clamp(
                pages * STATEMENT_BYTES / (holder.bytes + 1), 1, Math.min(2 * pages, MOST_PAGES));
        at = next;
      } while (at < end);
    }
  }

  /** The connection is the caller's alone once this returns. */
  @Override
  public void close() {
    inTurn(() -> isClosed = true);
  }

  private void watch() {
    try {
      while (!isClosed) {
        inTurn(this::renewIfAwaited);
        LockSupport.parkNanos(LOOK.toNanos());
      }
    } catch (SourceException e) {
      // The transaction has failed, so the scan's next statement fails too.
      LOG.debug("a scan's snapshot has ended", e);
    }
  }

  private void renewIfAwaited() {
    if (!isClosed && database.test(IS_AWAITED, toastRelation)) {
      try {
        renew.run();
      } catch (RuntimeException e) {
        LOG.debug("a scan's snapshot was not renewed", e);
      }
    }
  }

  private void inTurn(Runnable work) {
    turn.lock();
    try {
      work.run();
    } finally {
      turn.unlock();
    }
  }

  private static final class Holder implements RowSink {
    private final HeldEvents held;
    private final RowSink sink;
    private long bytes;

    Holder(HeldEvents held, RowSink sink) {
      this.held = held;
      this.sink = sink;
    }

    @Override
    public void accept(Slice image) {
      held.add(0, 0, 0, image, null);
      bytes += image.length();
    }

    @Override
    public void readAhead(int more) {
      sink.readAhead(more);
    }

    @Override
    public void stored(int more) {
      sink.stored(more);
    }
  }
}
