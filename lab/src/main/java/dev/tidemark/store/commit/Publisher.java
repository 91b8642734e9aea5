package dev.tidemark.store.commit;

import dev.tidemark.store.rows.Applier;
import dev.tidemark.store.rows.Checkpoint;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Makes logged commits visible, a group at a time, and takes checkpoints between groups. */
public final class Publisher {
  private static final int IDLE_MILLIS = 20;

  /** Bounds the time that recovery takes. */
  private static final long MAX_REPLAY_BYTES = 256 << 20;

  private final RowStore rows;
  private final Applier applier;
  private final Transactions transactions;
  private final Locks locks;
  private final BlockingQueue<List<PendingCommit>> logged = new LinkedBlockingQueue<>();
  private final Queue<CompletableFuture<Long>> requests = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<Long>> flushing = new ArrayList<>();
  private List<PendingCommit> invisible = new ArrayList<>();
  private long loggedPos;
  private long flushedAtPos;
  private long flushingPos;
  private volatile long durablePos;

  /** All of the log up to {@code logEnd} is applied, and up to {@code durablePos} is on disk. */
  public Publisher(
      RowStore rows,
      Applier applier,
      Transactions transactions,
      Locks locks,
      long durablePos,
      long logEnd) {
    this.rows = rows;
    this.applier = applier;
    this.transactions = transactions;
    this.locks = locks;
    this.loggedPos = logEnd;
    this.flushedAtPos = durablePos;
    this.flushingPos = durablePos;
    this.durablePos = durablePos;
  }

  /** Recovery needs no log below this position. */
  public long durablePos() {
    return durablePos;
  }

  /** Returns once all rows that were written before the call are on disk and in the view. */
  public void awaitCheckpoint() throws InterruptedException {
    CompletableFuture<Long> done = new CompletableFuture<>();
    requests.add(done);
    try {
      done.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Groups must come in log order. */
  void submit(List<PendingCommit> group) {
    logged.add(group);
  }

  /** Does a slice of work, waiting briefly if there is none. For one thread. */
  public void step() throws InterruptedException {
    List<PendingCommit> group =
        logged.poll(invisible.isEmpty() ? IDLE_MILLIS : 1, TimeUnit.MILLISECONDS);
    for (; group != null; group = logged.poll()) {
      invisible.addAll(group);
      loggedPos = group.getLast().logged().resultNow().pos();
    }
    long nowNanos = System.nanoTime();
    List<PendingCommit> due = new ArrayList<>();
    List<PendingCommit> later = new ArrayList<>();
    invisible.forEach(commit -> (commit.isDue(nowNanos) ? due : later).add(commit));
    invisible = later;
    if (!due.isEmpty()) {
      show(due);
    }
    checkpointIfDue();
  }

  private void show(List<PendingCommit> commits) {
    for (PendingCommit commit : commits) {
      long pos = commit.logged().resultNow().pos();
      commit.blocks().forEach(entries -> applier.apply(pos, entries));
    }
    long replayPos = invisible.isEmpty() ? loggedPos : invisible.getFirst().startPos();
    transactions.show(applier.view(replayPos), commits);
    for (PendingCommit commit : commits) {
      commit.heldLocks().release();
    }
    locks.wake();
    commits.forEach(commit -> commit.visible().complete(commit.logged().resultNow()));
  }

  private void checkpointIfDue() {
    if ((flushingPos > durablePos || !flushing.isEmpty()) && !rows.isFlushing()) {
      durablePos = flushingPos;
      flushing.forEach(request -> request.complete(durablePos));
      flushing.clear();
    }
    if (!requests.isEmpty() || loggedPos - flushedAtPos > MAX_REPLAY_BYTES || rows.needsFlush()) {
      for (var request = requests.poll(); request != null; request = requests.poll()) {
        flushing.add(request);
      }
      // A transaction that has rewritten a table goes on to search its new rows in the view.
      show(List.of());
      try (PinnedView now = transactions.pinnedView()) {
        flushingPos = now.view().replayPos();
        rows.startFlush(Checkpoint.of(now.visibility(), flushingPos, now.view().tables()));
      }
      flushedAtPos = loggedPos;
    }
  }
}
