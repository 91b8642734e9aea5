package dev.tidemark.merge.delivery;

import dev.tidemark.failure.Retryable;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an owner's records go as plain batches or into its transaction, and orders its
 * commits after them. For one thread.
 *
 * <p>A partition refuses an old producer epoch only while it remembers a later one, and it forgets
 * when producer ids expire or its records are deleted. So plain batches also need a lease: a commit
 * that succeeds proves that there was no successor when it was asked for, and none leaves long
 * after.
 */
public final class Delivery {
  /** Records that are ready to go, and perhaps a commit of all records up to their end. */
  public interface Turn {
    /** Whether some of them must not be seen unless the next commit is made. */
    boolean isWithheld();

    boolean commits();

    /** Returns once they are stored. {@code guard} runs before each request. */
    Map<Destination, Offsets.Next> writePlain(Runnable guard);

    void writeInTransaction();

    /** Does not wait. {@code then} runs, on any thread, if the commit succeeds. */
    void commit(@Nullable Offsets offsets, Runnable then);

    /** Waits until all commits have their markers, and returns where their records end. */
    Map<Destination, Offsets.Next> awaitCommits();
  }

  /** A batch has taken so long that the shard may have another owner by now. */
  public static final class LeaseExpiredException extends RuntimeException implements Retryable {
    private static final long serialVersionUID = 1;

    LeaseExpiredException() {
      super("cannot write to Kafka: it has taken no commit for too long");
    }
  }

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final LongSupplier nowMillis;
  private final long leaseMillis;
  private final AtomicLong provenMillis = new AtomicLong(NEVER);
  private final SortedMap<Destination, Offsets.Next> next = new TreeMap<>();

  /** Null while all records go in transactions. */
  private @Nullable Long producerId;

  private boolean inTransaction;

  /** No request may take as long as {@code leaseMillis} to reach its partition. */
  public Delivery(LongSupplier nowMillis, long leaseMillis) {
    this.nowMillis = nowMillis;
    this.leaseMillis = leaseMillis;
  }

  public void deliver(Turn turn) {
    // Two thirds of the lease are left for retries, which may have to outlast a broker's failover.
    inTransaction |= producerId == null || turn.isWithheld() || unprovenMillis() > leaseMillis / 3;
    if (inTransaction) {
      turn.writeInTransaction();
    } else {
      next.putAll(turn.writePlain(this::requireLease));
    }
    if (turn.commits()) {
      long askedMillis = nowMillis();
      turn.commit(offsets(), () -> prove(askedMillis));
      if (inTransaction) {
        // A plain batch may follow only what is sure to stay, and Kafka refuses it before the
        // marker.
        next.putAll(turn.awaitCommits());
        inTransaction = false;
      }
    }
  }

  /** Call before the first turn, once earlier owners are shut out of these partitions. */
  void allowPlain(long ownProducerId, Map<Destination, Offsets.Next> ends) {
    producerId = ownProducerId;
    next.putAll(ends);
  }

  /** A commit that was asked for at this time has succeeded, and has saved offsets. */
  void prove(long askedMillis) {
    provenMillis.accumulateAndGet(askedMillis, Math::max);
  }

  long nowMillis() {
    return nowMillis.getAsLong();
  }

  /** This long after an owner has lost its producer epoch, its last plain batch has arrived. */
  long lingerMillis() {
    return 2 * leaseMillis;
  }

  private @Nullable Offsets offsets() {
    return producerId == null ? null : new Offsets(List.of(producerId), new TreeMap<>(next));
  }

  private void requireLease() {
    if (unprovenMillis() > leaseMillis) {
      throw new LeaseExpiredException();
    }
  }

  private long unprovenMillis() {
    return nowMillis() - provenMillis.get();
  }
}
