package dev.tidemark.copy.reader;

import dev.tidemark.cluster.ReadRate;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Holds the reading of several threads to one rate. They pay for their reads in turn, a chunk or
 * more at a time. If they shared the rate evenly, reads that began together would be paid for
 * together, and the source would get all their successors in one burst.
 */
public final class RateCap {
  /** Time that went to staging and marks may be made up for, up to this much. */
  private static final double BURST_SECONDS = 0.25;

  /** A larger debt is paid in parts, so that the other readers get on meanwhile. */
  private static final long MOST_PAYMENT_BYTES = 16 << 20;

  private static final int TRIFLES_PER_SECOND = 10;
  private static final long MOST_TRIFLE_BYTES = 4 << 20;
  private static final long NAP_NANOS = 10_000_000;
  private static final long HOLDING_NANOS = 1_000_000_000;
  private static final long RATE_NANOS = 250_000_000;

  private final LongSupplier bytesPerSecond;
  private long ratedNanos = System.nanoTime();
  private long ratedBytes;
  private long paidBytesPerSecond;
  private long askedBytes;
  private double allowedBytes;
  private long allowedNanos = System.nanoTime();
  private long heldNanos = System.nanoTime() - HOLDING_NANOS;

  /** A rate of zero means no cap, and also ends every debt. */
  public RateCap(LongSupplier bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  Pace newPace() {
    return new Account();
  }

  /** For one thread, which tells it of the bytes that it has read, and sleeps for them at once. */
  public LongConsumer newReader() {
    Pace pace = newPace();
    return bytes -> {
      pace.spend(bytes);
      // Saving up a trifle keeps it from running into any debt.
      while (!pace.affords(trifle(bytesPerSecond.getAsLong()))) {
        LockSupport.parkNanos(NAP_NANOS);
      }
    };
  }

  /**
   * The rate at which reads have lately been paid for, which is even where they come in bursts, and
   * whether a thread has had to wait in the last second.
   */
  synchronized ReadRate rate() {
    long now = System.nanoTime();
    if (now - ratedNanos >= RATE_NANOS) {
      allow();
      long paidBytes = Math.min(askedBytes, (long) allowedBytes);
      paidBytesPerSecond = (long) ((paidBytes - ratedBytes) * 1e9 / (now - ratedNanos));
      ratedBytes = paidBytes;
      ratedNanos = now;
    }
    return new ReadRate(paidBytesPerSecond, now - heldNanos < HOLDING_NANOS);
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

  private static long trifle(long rate) {
    return Math.clamp(rate / TRIFLES_PER_SECOND, 1, MOST_TRIFLE_BYTES);
  }

  private final class Account implements Pace {
    /** Negative for a debt. */
    private long creditBytes;

    /** The payment under way, which is made once {@code ticket} bytes have been allowed in all. */
    private long paymentBytes;

    private long ticket;

    @Override
    public void spend(long bytes) {
      synchronized (RateCap.this) {
        creditBytes -= bytes;
        pay(0, allow());
      }
    }

    /** A trifling debt holds nobody up, so that a small read need not queue behind large ones. */
    @Override
    public boolean affords(long bytes) {
      synchronized (RateCap.this) {
        long rate = allow();
        // What was saved up for a read that never came must not outlast a cut of the rate.
        creditBytes = Math.min(creditBytes, bytes + trifle(rate));
        pay(bytes, rate);
        boolean affords = rate == 0 || creditBytes + trifle(rate) >= bytes;
        heldNanos = affords ? heldNanos : System.nanoTime();
        return affords;
      }
    }

    private void pay(long wantedBytes, long rate) {
      if (rate == 0) {
        // An old debt is left out of the rate, as it was not read lately.
        askedBytes += Math.clamp(-creditBytes - paymentBytes, 0, MOST_PAYMENT_BYTES);
        creditBytes = 0;
        paymentBytes = 0;
        return;
      }
      while (paymentBytes == 0 ? creditBytes < wantedBytes : allowedBytes >= ticket) {
        creditBytes += paymentBytes;
        paymentBytes =
            creditBytes < 0
                ? Math.min(-creditBytes, MOST_PAYMENT_BYTES)
                : Math.clamp(wantedBytes - creditBytes, 0, trifle(rate));
        askedBytes += paymentBytes;
        ticket = askedBytes;
      }
    }
  }
}
