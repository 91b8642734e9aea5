package dev.tidemark.reader;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Holds one thread's reading to a rate, by making it sleep. */
public final class RateCap implements LongConsumer {
  /** Time that went to staging and marks may be made up for, up to this much. */
  private static final long BURST_NANOS = 250_000_000;

  private static final long NAP_NANOS = 50_000_000;

  private final LongSupplier bytesPerSecond;
  private long dueNanos = System.nanoTime();

  /** A rate of zero means no cap, and also ends a sleep. */
  public RateCap(LongSupplier bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  @Override
  public void accept(long bytes) {
    long rate = bytesPerSecond.getAsLong();
    if (rate > 0) {
      dueNanos = Math.max(dueNanos, System.nanoTime() - BURST_NANOS) + (long) (bytes * 1e9 / rate);
      while (System.nanoTime() < dueNanos && bytesPerSecond.getAsLong() > 0) {
        LockSupport.parkNanos(Math.min(NAP_NANOS, dueNanos - System.nanoTime()));
      }
    }
  }
}
