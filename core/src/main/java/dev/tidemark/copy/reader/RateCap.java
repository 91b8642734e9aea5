package dev.tidemark.copy.reader;

import dev.tidemark.cluster.ReadRate;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds the reading of several threads to one rate, by making them sleep. They take turns of up to
 * a chunk each. If they shared the rate evenly, reads that began together would end together, and
 * the source would get all their successors in one burst.
 */
public final class RateCap {
  /** Time that went to staging and marks may be made up for, up to this much. */
  private static final double BURST_SECONDS = 0.25;

  private static final int TURNS_PER_SECOND = 10;
  private static final long MOST_TURN_BYTES = 4 << 20;
  private static final long NAP_NANOS = 50_000_000;
  private static final long HOLDING_NANOS = 1_000_000_000;
  private static final long RATE_NANOS = 250_000_000;

  private final LongSupplier bytesPerSecond;
  private final LongAdder unratedBytes = new LongAdder();
  private long ratedNanos = System.nanoTime();
  private long readBytesPerSecond;
  private long askedBytes;
  private double allowedBytes;
  private long allowedNanos = System.nanoTime();
  private volatile long heldNanos = System.nanoTime() - HOLDING_NANOS;

  /** A rate of zero means no cap, and also ends a sleep. */
  public RateCap(LongSupplier bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** For one thread, which tells it of the bytes that it has read. */
  public LongConsumer newReader() {
    return new LongConsumer() {
      private long turnBytes;

      @Override
      public void accept(long bytes) {
        unratedBytes.add(bytes);
        long rate = bytesPerSecond.getAsLong();
        // A turn from before a deep cut would let the thread read on as if there had been none.
        turnBytes = Math.min(turnBytes, rate / 3) - bytes;
        if (turnBytes < 0) {
          long next = Math.min(MOST_TURN_BYTES, rate / TURNS_PER_SECOND);
          await(ask(next - turnBytes));
          turnBytes = next;
        }
      }
    };
  }

  /** The rate of late, and whether a thread has had to sleep in the last second. */
  synchronized ReadRate rate() {
    long now = System.nanoTime();
    if (now - ratedNanos >= RATE_NANOS) {
      readBytesPerSecond = (long) (unratedBytes.sumThenReset() * 1e9 / (now - ratedNanos));
      ratedNanos = now;
    }
    return new ReadRate(readBytesPerSecond, now - heldNanos < HOLDING_NANOS);
  }

  private synchronized long ask(long bytes) {
    allow();
    askedBytes += bytes;
    return askedBytes;
  }

  private void await(long ticket) {
    for (long nanos = nanosUntil(ticket); nanos > 0; nanos = nanosUntil(ticket)) {
      heldNanos = System.nanoTime();
      LockSupport.parkNanos(Math.min(NAP_NANOS, nanos));
    }
  }

  private synchronized long nanosUntil(long ticket) {
    long rate = allow();
    return rate == 0 ? 0 : (long) ((ticket - allowedBytes) * 1e9 / rate);
  }

  /** Adds what the time since the last call allows, and returns the rate. */
  private long allow() {
    long rate = bytesPerSecond.getAsLong();
    long now = System.nanoTime();
    double most = askedBytes + rate * BURST_SECONDS;
    allowedBytes =
        rate == 0 ? most : Math.min(most, allowedBytes + (now - allowedNanos) / 1e9 * rate);
    allowedNanos = now;
    return rate;
  }
}
