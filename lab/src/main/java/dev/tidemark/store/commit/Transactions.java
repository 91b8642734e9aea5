package dev.tidemark.store.commit;

import dev.tidemark.store.protocol.Visibility;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.Tables;
import dev.tidemark.store.rows.View;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Transaction ids, and which of them the current view has. One lock covers both, so a view and its
 * visibility always agree.
 */
public final class Transactions implements AutoCloseable {
  private static final long RESERVED_IDS = 1 << 22;

  private final LongConsumer reserve;
  private final Set<Long> running = new LinkedHashSet<>();
  private long nextId;
  private long reservedEnd;
  private volatile View view;

  /**
   * Starts with no transaction running.
   *
   * @param reserve durably records an id below which the next run must hand out none. A token may
   *     have named an id whose transaction a crash took back.
   */
  public Transactions(long firstId, LongConsumer reserve, View view) {
    this.nextId = firstId;
    this.reservedEnd = firstId;
    this.reserve = reserve;
    this.view = view;
  }

  public synchronized View view() {
    return view.retain();
  }

  public Tables tables() {
    return view.tables();
  }

  public synchronized Visibility visibility() {
    return new Visibility(nextId, List.copyOf(running));
  }

  public synchronized PinnedView pinnedView() {
    return new PinnedView(view(), visibility());
  }

  /** An id that nothing in this store has had. Tables take theirs from here too. */
  synchronized long newId() {
    if (nextId == reservedEnd) {
      reserve.accept(nextId + RESERVED_IDS);
      reservedEnd = nextId + RESERVED_IDS;
    }
    return nextId++;
  }

  synchronized long begin() {
    long txid = newId();
    running.add(txid);
    return txid;
  }

  synchronized void abort(long txid) {
    running.remove(txid);
  }

  /** Makes a view current, along with the commits that it adds. */
  void show(View next, List<PendingCommit> commits) {
    View previous;
    synchronized (this) {
      previous = view;
      view = next;
      commits.forEach(commit -> running.remove(commit.txid()));
    }
    previous.close();
  }

  @Override
  public synchronized void close() {
    view.close();
  }
}
