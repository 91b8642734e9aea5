package dev.tidemark.merge.delivery;

import dev.tidemark.failure.Retryable;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts each of an owner's records into the transaction that saves its place, together with the
 * offset at which each partition then ends. For one thread.
 */
public final class Delivery {
  /** Records that are ready to go, and perhaps a commit of all records up to their end. */
  public interface Turn {
    /** Stores its records in the open transaction, and returns where they are. */
    Map<Destination, Written> write();

    boolean commits();

    /** Returns once the next transaction may begin. */
    void commit(Offsets offsets);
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

  /** This owner must commit no more. The next takeover finds out what has been lost. */
  public static final class HoleException extends RuntimeException implements Retryable {
    private static final long serialVersionUID = 1;

    HoleException(Destination in) {
      super("cannot write to Kafka: the topic " + in.topic() + " has lost its last records");
    }
  }

  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();
  private final Map<Destination, Written> uncommitted = new HashMap<>();

  public void deliver(Turn turn) {
    turn.write().forEach((to, written) -> uncommitted.merge(to, written, Written::and));
    if (turn.commits()) {
      uncommitted.forEach(this::advance);
      uncommitted.clear();
      turn.commit(new Offsets(new TreeMap<>(next)));
    }
  }

  /** These partitions have come this far. */
  void goOnFrom(Map<Destination, Offsets.Next> ends) {
    next.putAll(ends);
  }

  private void advance(Destination to, Written written) {
    Offsets.Next begin = new Offsets.Next(written.topicId(), written.offset());
    if (begin.isBefore(next.getOrDefault(to, begin))) {
      throw new HoleException(to);
    }
    // The commit's marker will take one more offset.
    next.put(to, new Offsets.Next(written.topicId(), written.end() + 1));
  }
}
