package dev.tidemark.node;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how late a sleeping thread wakes. That stays small while the node's own work fills its
 * cores, and grows tenfold on a virtual machine whose host takes half of its time.
 */
final class WakeUpGauge implements AutoCloseable {
  private static final long SLEEP_NANOS = Duration.ofMillis(20).toNanos();

  /** About the last five seconds count. */
  private static final int AVERAGED = 250;

  /** One long pause must not count for more than a few short ones. */
  private static final long LONGEST_NANOS = 5 * SLEEP_NANOS;

  private final Thread thread = Thread.ofPlatform().name("wake-ups").daemon().unstarted(this::run);
  private volatile double lateNanos;

  void start() {
    thread.start();
  }

  /** The recent mean. */
  int lateMicros() {
    return (int) (lateNanos / 1000);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    double meanNanos = 0;
    for (long sleeps = 1; !thread.isInterrupted(); sleeps++) {
      long startNanos = System.nanoTime();
      LockSupport.parkNanos(SLEEP_NANOS);
      long nanos = Math.clamp(System.nanoTime() - startNanos - SLEEP_NANOS, 0, LONGEST_NANOS);
      meanNanos += (nanos - meanNanos) / Math.min(sleeps, AVERAGED);
      lateNanos = meanNanos;
    }
  }
}
