package dev.tidemark.merge.delivery;

import dev.tidemark.failure.Retryable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An owner's right to send plain batches. Safe to share between threads.
 *
 * <p>A partition refuses an old epoch only while it remembers a later one. A topic that is made
 * again remembers nothing, nor does a replica that began after a trim. So a request goes only to a
 * {@link Replica} that was known before the owner last heard that it had no successor, as any
 * successor's marker then reaches that very replica.
 *
 * <p>A replica also forgets when producer ids expire, and a deposed transaction coordinator still
 * answers questions. So the right ends some time after the last commit, which only the present
 * coordinator can make.
 */
public final class Lease {
  /**
   * One broker's copy of a partition, in the topic that has this id, of which offsets hold the
   * hash.
   */
  public record Replica(Object topicId, int broker) {}

  /** This owner must send no more. */
  public static final class LostException extends RuntimeException implements Retryable {
    private static final long serialVersionUID = 1;

    LostException(String why) {
      super("cannot write to Kafka: " + why);
    }
  }

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final LongSupplier nowMillis;
  private final long millis;
  private final AtomicLong provenMillis = new AtomicLong(NEVER);
  private final AtomicLong heardMillis = new AtomicLong(NEVER);
  private final Map<Destination, Replica> known = new ConcurrentHashMap<>();
  private volatile Map<Destination, Offsets.Next> saved = Map.of();

  Lease(LongSupplier nowMillis, long millis) {
    this.nowMillis = nowMillis;
    this.millis = millis;
  }

  /**
   * Call before each request.
   *
   * @param isOwner asks the transaction coordinator
   */
  public void require(Map<Destination, Replica> leaders, BooleanSupplier isOwner) {
    long askedMillis = nowMillis();
    // A broker can lose a replica and get it back, which an owner that was paused has not seen.
    boolean recent = askedMillis - heardMillis.get() < millis / 15;
    if (!recent || !known.entrySet().containsAll(leaders.entrySet())) {
      if (!isOwner.getAsBoolean()) {
        throw new LostException("another node has taken the shard");
      }
      known.putAll(leaders);
      heardMillis.accumulateAndGet(askedMillis, Math::max);
    }
  }

  /**
   * Call before a batch is sent again that {@code before} may have stored. Only a replica that has
   * the first copy knows the second for a resend. Else it takes a successor to sort the tail out.
   *
   * @param start gives the partition's first offset
   */
  public void requireResendable(Destination to, Replica before, Replica now, LongSupplier start) {
    // The offset that was saved may be in an earlier topic of that name.
    long tail = saved(to).topicId() == now.topicId().hashCode() ? saved(to).offset() : 0;
    if (!now.equals(before)
        && (!now.topicId().equals(before.topicId()) || start.getAsLong() > tail)) {
      throw new LostException("records that may have been stored were deleted from " + to.topic());
    }
  }

  /**
   * Call once a request's connection stands. A broker closes a connection that has been idle for
   * minutes, so a sender that freezes after this cannot wait for producer ids to expire.
   */
  public void requireUnexpired() {
    if (unprovenMillis() > millis) {
      throw new LostException("it has taken no commit for too long");
    }
  }

  /** Whether enough is left for retries, which may have to outlast a broker's failover. */
  boolean isFresh() {
    return unprovenMillis() <= millis / 3;
  }

  /** As of the last commit that has succeeded. */
  Offsets.Next saved(Destination destination) {
    return saved.getOrDefault(destination, Offsets.Next.START);
  }

  /** A commit that was asked for at this time has succeeded, and has saved these offsets. */
  void prove(long askedMillis, @Nullable Offsets offsets) {
    if (offsets == null) {
      return;
    }
    saved = offsets.next();
    provenMillis.accumulateAndGet(askedMillis, Math::max);
    heardMillis.accumulateAndGet(askedMillis, Math::max);
  }

  long nowMillis() {
    return nowMillis.getAsLong();
  }

  /** This long after an owner has lost its epoch, its last plain batch has arrived. */
  long lingerMillis() {
    return 2 * millis;
  }

  private long unprovenMillis() {
    return nowMillis() - provenMillis.get();
  }
}
