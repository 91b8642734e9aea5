package dev.tidemark.bytes;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Lets one of a node's roles at a time work on very large rows. A row is held in up to three forms
 * on its way, and no budget that is shared out among roles has room for that.
 *
 * <p>A role takes the turn as it allocates its first large buffer, and keeps it to the end of its
 * step. Threads that only work for a role, such as encoders, never take it: the role waits for them
 * while it has the turn. No step waits for another role, so there is no deadlock.
 */
public final class LargeBuffers {
  private static final long LARGE_BYTES = Math.max(2 << 20, Runtime.getRuntime().maxMemory() / 80);
  private static final ReentrantLock TURN = new ReentrantLock(true);
  private static final ScopedValue<Boolean> IN_STEP = ScopedValue.newInstance();

  private LargeBuffers() {}

  /** Runs one step of a role. */
  public static <T> T step(Supplier<T> step) {
    try {
      return ScopedValue.where(IN_STEP, true).call(step::get);
    } finally {
      endTurn();
    }
  }

  public static boolean isLarge(long bytes) {
    return bytes > LARGE_BYTES;
  }

  /** A large one may have to wait. */
  public static byte[] allocate(int bytes) {
    if (isLarge(bytes)) {
      awaitTurn();
    }
    return new byte[bytes];
  }

  public static void awaitTurn() {
    if (IN_STEP.isBound() && !hasTurn()) {
      TURN.lock();
    }
  }

  public static boolean hasTurn() {
    return TURN.isHeldByCurrentThread();
  }

  /** For a long step, at a point where it holds nothing large. */
  public static void endTurn() {
    if (hasTurn()) {
      TURN.unlock();
    }
  }
}
