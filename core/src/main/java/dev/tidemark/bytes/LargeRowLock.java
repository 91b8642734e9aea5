package dev.tidemark.bytes;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * The lock that lets only one of a node's roles at a time work on very large rows. A row is held in
 * up to three forms on its way, and no role's share of the heap has room for that. The heap belongs
 * to the process, and so does this lock.
 *
 * <p>A role acquires it before it makes its first large buffer, and keeps it to the end of its
 * {@link #step}. Outside a step, acquiring does nothing. That is for threads that only work for a
 * role, such as encoders, which the role waits for while it holds the lock. No step waits for
 * another role, so there is no deadlock.
 */
public final class LargeRowLock {
  private static final long LARGE_BYTES = Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 80);
  private static final long BORROW_MILLIS = 250;
  private static final ReentrantLock LOCK = new ReentrantLock(true);
  private static final ScopedValue<Boolean> IN_STEP = ScopedValue.newInstance();

  private LargeRowLock() {}

  /** Runs one step of a role, and releases the lock if the step has acquired it. */
  public static <T> T step(Supplier<T> step) {
    try {
      return ScopedValue.where(IN_STEP, true).call(step::get);
    } finally {
      giveBack();
    }
  }

  public static boolean isLarge(long bytes) {
    return bytes > LARGE_BYTES;
  }

  /** Call before making a buffer of this size. It waits while another role holds the lock. */
  public static void acquireIfLarge(long bytes) {
    if (isLarge(bytes)) {
      acquire();
    }
  }

  public static void acquire() {
    if (IN_STEP.isBound() && !isHeld()) {
      LOCK.lock();
    }
  }

  /** Whether this thread holds it. */
  public static boolean isHeld() {
    return LOCK.isHeldByCurrentThread();
  }

  /** For a long step, at a point where it holds nothing large. */
  public static void release() {
    if (IN_STEP.isBound()) {
      giveBack();
    }
  }

  /**
   * For work outside a step that can be put off. It waits only briefly, as the holder may be
   * waiting for this thread. The lock is kept until {@link #giveBack}.
   */
  public static boolean borrow() {
    try {
      return isHeld() || LOCK.tryLock(BORROW_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  public static void giveBack() {
    if (isHeld()) {
      LOCK.unlock();
    }
  }
}
