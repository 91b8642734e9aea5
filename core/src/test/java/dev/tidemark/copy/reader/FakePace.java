package dev.tidemark.copy.reader;

import java.util.function.LongSupplier;

/** One reader's cap, on a test's clock. */
public final class FakePace implements Pace {
  private final LongSupplier nowMillis;
  private final LongSupplier bytesPerSecond;
  private long spentBytes;
  private double creditBytes;
  private long creditedMillis;

  /** A rate of zero means no cap. */
  public FakePace(LongSupplier nowMillis, LongSupplier bytesPerSecond) {
    this.nowMillis = nowMillis;
    this.bytesPerSecond = bytesPerSecond;
    creditedMillis = nowMillis.getAsLong();
  }

  static FakePace uncapped() {
    return new FakePace(() -> 0, () -> 0);
  }

  long spentBytes() {
    return spentBytes;
  }

  @Override
  public void spend(long bytes) {
    credit(Math.max(0, creditBytes));
    spentBytes += bytes;
    creditBytes -= bytes;
  }

  @Override
  public boolean affords(long bytes) {
    credit((double) bytes);
    return creditBytes >= bytes;
  }

  private void credit(double mostBytes) {
    long now = nowMillis.getAsLong();
    long rate = bytesPerSecond.getAsLong();
    double earned = creditBytes + (now - creditedMillis) * rate / 1000.0;
    creditBytes = rate == 0 ? mostBytes : Math.min(mostBytes, earned);
    creditedMillis = now;
  }
}
