package dev.tidemark.merge.delivery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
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

    /** Leaves out those that are missing or denied. */
    Map<Destination, Offsets.Next> ends(Set<Destination> destinations);

    /**
     * May return before they are stored. Each partition stores them after those of earlier turns.
     */
    void writePlain();

    /** Whether {@link #awaitPlain} would return, or throw, at once. */
    boolean isAnswered();

    /** Waits until its plain batches are stored, and returns where they are. */
    Map<Destination, Written> awaitPlain();

    void writeInTransaction();

    /** Waits until all records of the open transaction are stored, and returns where they are. */
    Map<Destination, Written> awaitTransaction();

    /** Does not wait. {@code then} runs, on any thread, if the commit succeeds. */
    void commit(Offsets offsets, Runnable then);

    /** Waits until all commits have their markers. */
    void awaitCommits();
  }

  /**
   * Where some of an owner's records are in a partition, were there nothing between them.
   *
   * @param topicId as in {@link Offsets.Next}
   * @param end the offset after the last
   */
  public record Written(int topicId, long offset, long end) {
    /**
     * These and the next. If the partition went back between them, the two seem to begin earlier.
     */
    public Written and(Written later) {
      return new Written(later.topicId, later.offset - (end - offset), later.end);
    }
  }

  /**
   * Turns that wait behind these are joined. So a partition that is slow gets fewer and larger
   * batches, and the others wait for only a part of its backlog.
   */
  private static final int MOST_UNFINISHED = 4;

  private final Deque<Turn> unfinished = new ArrayDeque<>();
  private final Lease lease;
  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();

  /**
   * As {@link #next}, less the topics that have only been named, perhaps while a write was under
   * way.
   */
  private final Map<Destination, Offsets.Next> reached = new HashMap<>();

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
      // The commit's marker will take one more offset.
      advance(turn.awaitTransaction(), 1);
      commit(turn);
      // A plain batch may follow only what is sure to stay, and Kafka refuses it before the marker.
      turn.awaitCommits();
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

  /** These partitions have come this far. */
  void goOnFrom(Map<Destination, Offsets.Next> ends) {
    next.putAll(ends);
    reached.putAll(ends);
  }

  /** Call before the first turn, once earlier owners are shut out. */
  void allowPlain(long ownProducerId) {
    producerId = ownProducerId;
  }

  /** Nothing is committed on top of a hole. The next takeover finds out what has been lost. */
  private void advance(Map<Destination, Written> stored, int markers) {
    stored.forEach((to, written) -> {
      Offsets.Next begin = new Offsets.Next(written.topicId(), written.offset());
      if (begin.isBefore(reached.getOrDefault(to, begin))) {
        throw new Lease.LostException("the topic " + to.topic() + " has lost its last records");
      }
      goOnFrom(Map.of(to, new Offsets.Next(written.topicId(), written.end() + markers)));
    });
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
    next.putAll(turn.ends(unnamed));
    return true;
  }

  private void finishDownTo(int turns) {
    while (unfinished.size() > turns || canResume()) {
      Turn oldest = unfinished.removeFirst();
      advance(oldest.awaitPlain(), 0);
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

  private Offsets offsets() {
    return new Offsets(producerId == null ? List.of() : List.of(producerId), new TreeMap<>(next));
  }
}
