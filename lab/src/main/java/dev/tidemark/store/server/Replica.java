package dev.tidemark.store.server;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.client.Connection;
import dev.tidemark.store.client.StoreUrl;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.rows.Applier;
import dev.tidemark.store.rows.Checkpoint;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.Replay;
import dev.tidemark.store.rows.RowStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a primary and serves snapshots. It keeps nothing that must last: when it starts, when the
 * primary has restarted, and when it has fallen off the log, it copies the primary's stored entries
 * afresh. Generated rows are not stored, so they cost nothing to copy.
 */
final class Replica implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final int IDLE_MILLIS = 50;
  private static final int RETRY_MILLIS = 200;
  private static final long CATCH_UP_MILLIS = 5_000;

  private record Copy(String run, Applier applier, Replay replay) {}

  private final StoreUrl primary;
  private final RowStore rows;
  private final Worker follower;
  private volatile @Nullable Connection connection;
  private @Nullable Copy copy;
  private boolean troubled;

  private @Nullable PinnedView shown;
  private String shownRun = "";
  private boolean wanted;

  Replica(Path directory, StoreUrl primary, Consumer<Throwable> onFailure) throws IOException {
    this.primary = primary;
    rows = RowStore.open(directory.resolve("replica"), false);
    follower = new Worker("store-follower", onFailure, this::follow);
  }

  @Override
  public String identity() {
    return "";
  }

  @Override
  public synchronized PinnedView open(long relation, Reply.@Nullable Sight atLeast)
      throws InterruptedException {
    if (atLeast == null) {
      throw StoreException.invalid("a read on a replica must say what the primary has shown");
    }
    long deadlineNanos = System.nanoTime() + CATCH_UP_MILLIS * 1_000_000;
    while (shown == null
        || !shownRun.equals(atLeast.run())
        || !shown.visibility().covers(atLeast.visibility())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new StoreException(StoreException.Reason.BEHIND, "the replica has not caught up");
      }
      if (!wanted) {
        wanted = true;
        notifyAll();
      }
      wait(IDLE_MILLIS);
    }
    return shown.retain();
  }

  @Override
  public void close() {
    follower.stop();
    disconnect();
    follower.close();
    disconnect();
    show("", null);
    rows.close();
  }

  private void follow() throws InterruptedException {
    try {
      Connection open = connection;
      if (open == null) {
        open = new Connection(primary, "replica");
        connection = open;
      }
      catchUp(open);
      troubled = false;
      awaitReader();
    } catch (StoreException e) {
      if (e.reason() == StoreException.Reason.DENIED) {
        throw e;
      }
      if (!troubled) {
        LOG.warn("The replica cannot follow its primary, and keeps trying: {}", e.getMessage());
      }
      troubled = true;
      copy = e.reason() == StoreException.Reason.CONNECTION ? copy : null;
      disconnect();
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private void catchUp(Connection open) {
    Reply.Sight target = open.call(new Request.Look(0), Reply.Sight.class);
    if (copy == null || !copy.run().equals(target.run())) {
      copy = null;
      rows.deleteAll();
      Checkpoint checkpoint =
          Checkpoint.decode(open.stream(new Request.CopyAll(), rows::putEntries));
      Applier applier = new Applier(rows, checkpoint, true, () -> Long.MAX_VALUE);
      copy = new Copy(target.run(), applier, new Replay(applier, checkpoint));
      target = open.call(new Request.Look(0), Reply.Sight.class);
    }
    Supplier<Slice> pieces = open.replicate(copy.replay().pos(), target.logEnd());
    copy.replay().advance(target.visibility(), target.logEnd(), _ -> pieces.get());
    show(target.run(), new PinnedView(copy.applier().view(0), target.visibility()));
  }

  private synchronized void show(String run, @Nullable PinnedView next) {
    if (shown != null) {
      shown.close();
    }
    shown = next;
    shownRun = run;
    notifyAll();
  }

  @SuppressWarnings("WaitNotInLoop")
  private synchronized void awaitReader() throws InterruptedException {
    if (!wanted) {
      wait(IDLE_MILLIS);
    }
    wanted = false;
  }

  private void disconnect() {
    Connection open = connection;
    connection = null;
    if (open != null) {
      open.close();
    }
  }
}
