package dev.tidemark.merge.delivery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an owner's records go as plain batches or into its transaction, and orders its
 * commits after them. A turn of plain batches need not wait for those before it, but its commit
 * does. For one thread.
 *
 * <p>Plain batches need a {@link Lease}. They also go only to topics whose ids a commit has named,
 * as a successor could not tell a topic that was deleted with its tail from one that had none.
 */
public final class Delivery {
  /** Records that are ready to go, and perhaps a commit of all records up to their end. */
  public interface Turn {
    /** Whether some of them must not be seen unless the next commit is made. */
    boolean isWithheld();

    boolean commits();

    /** Where its records go, and where those will that follow its schemas. */
    Set<Destination> destinations();

    /** The present ids, as in {@link Offsets.Next}. */
    Map<Destination, Integer> topicIds(Set<Destination> destinations);

    /**
     * May return before they are stored. Each partition stores them after those of earlier turns.
     */
    void writePlain();

    /** Whether {@link #awaitPlain} would return, or throw, at once. */
    boolean isAnswered();

    /** Waits until its plain batches are stored, and returns where they end. */
    Map<Destination, Offsets.Next> awaitPlain();

    void writeInTransaction();

    /** Does not wait. {@code then} runs, on any thread, if the commit succeeds. */
    void commit(@Nullable Offsets offsets, Runnable then);

    /** Waits until all commits have their markers, and returns where their records end. */
    Map<Destination, Offsets.Next> awaitCommits();
  }

  /**
   * Turns that wait behind these are joined. So a partition that is slow gets fewer and larger
   * batches, and the others wait for only a part of its backlog.
   */
  private static final int MOST_UNFINISHED = 4;

  private final Deque<Turn> unfinished = new ArrayDeque<>();
  private final Lease lease;
  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();

  /** Null while all records go in transactions. */
  private @Nullable Long producerId;

  private boolean inTransaction;

  public Delivery(LongSupplier nowMillis, long leaseMillis) {
    lease = new Lease(nowMillis, leaseMillis);
  }

  public Lease lease() {
    return lease;
  }

  /** Whether the takeover has allowed plain batches. */
  public boolean isPlain() {
    return producerId != null;
  }

  public void deliver(Turn turn) {
    inTransaction |= !isPlain() || nameTopics(turn) || turn.isWithheld() || !lease.isFresh();
    if (!inTransaction) {
      turn.writePlain();
      unfinished.add(turn);
      finishDownTo(MOST_UNFINISHED - 1);
      return;
    }
    finishDownTo(0);
    turn.writeInTransaction();
    if (turn.commits()) {
      commit(turn);
      // A plain batch may follow only what is sure to stay, and Kafka refuses it before the marker.
      next.putAll(turn.awaitCommits());
      inTransaction = false;
    }
  }

  /** Whether {@link #resume} has something to do. */
  public boolean canResume() {
    return !unfinished.isEmpty() && unfinished.getFirst().isAnswered();
  }

  /** Asks for the commits of the turns that have been stored meanwhile. */
  public void resume() {
    finishDownTo(MOST_UNFINISHED);
  }

  /** Call before the first turn, once earlier owners are shut out of these partitions. */
  void allowPlain(long ownProducerId, Map<Destination, Offsets.Next> ends) {
    producerId = ownProducerId;
    next.putAll(ends);
  }

  /** Has the next commit name the turn's topics, and returns whether the last one lacks any. */
  private boolean nameTopics(Turn turn) {
    Set<Destination> unnamed =
        turn.destinations().stream()
            .filter(one -> lease.saved(one).topicId() == 0)
            .collect(Collectors.toSet());
    if (unnamed.isEmpty()) {
      return false;
    }
    unnamed.removeIf(one -> next.getOrDefault(one, Offsets.Next.START).topicId() != 0);
    turn.topicIds(unnamed).forEach((one, id) -> next.put(one, new Offsets.Next(id, 0)));
    return true;
  }

  private void finishDownTo(int turns) {
    while (unfinished.size() > turns || canResume()) {
      Turn oldest = unfinished.removeFirst();
      next.putAll(oldest.awaitPlain());
      if (oldest.commits()) {
        commit(oldest);
      }
    }
  }

  private void commit(Turn turn) {
    long askedMillis = lease.nowMillis();
    Offsets offsets = offsets();
    turn.commit(offsets, () -> lease.prove(askedMillis, offsets));
  }

  private @Nullable Offsets offsets() {
    return producerId == null ? null : new Offsets(List.of(producerId), new TreeMap<>(next));
  }
}
