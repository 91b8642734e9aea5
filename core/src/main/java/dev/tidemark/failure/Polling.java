package dev.tidemark.failure;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for what nothing announces. Not for the roles, which are told the time. */
public final class Polling {
  private Polling() {}

  /** Returns whether it came to hold in time. */
  public static boolean until(Duration patience, Duration nap, BooleanSupplier done) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      LockSupport.parkNanos(nap.toNanos());
    }
    return true;
  }
}
