package dev.tidemark.kafka.topics;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets one thread at a time use a process's fold of the catalog.
 *
 * <p>To catch up with the log takes five round trips, and all of a node's roles ask when they
 * start. A catch-up that began after a thread had asked is as good for that thread as its own. So
 * however many ask together, they wait for two at most. The lock is fair, or the coordinator's long
 * runs of reads would keep the others out.
 */
final class CatalogLock {
  private static final long NONE = -1;

  private final ReentrantLock lock = new ReentrantLock(true);
  private final Runnable catchUp;

  /** How many catch-ups have begun. Only the lock's holder raises it. */
  private volatile long begun;

  /** The number of the catch-up that has left the fold as it is, if one has. */
  private long latest = NONE;

  CatalogLock(Runnable catchUp) {
    this.catchUp = catchUp;
  }

  /** Gives {@code view} a fold with all that the log had when this was called. */
  <T> T read(Supplier<T> view) {
    long begunBefore = begun;
    lock.lock();
    try {
      if (latest <= begunBefore) {
        latest = NONE;
        long number = begun + 1;
        begun = number;
        catchUp.run();
        latest = number;
      }
      return view.get();
    } finally {
      lock.unlock();
    }
  }

  /** For work that reads or writes the log itself, and may leave the fold in any state. */
  <T> T get(Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      latest = NONE;
      lock.unlock();
    }
  }

  void run(Runnable work) {
    var _ =
        get(() -> {
          work.run();
          return work;
        });
  }
}
