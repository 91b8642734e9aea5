package dev.tidemark.testbed;

/** One direction of a machine's link, which its connections take in turns. Safe to share. */
final class Bandwidth {
  static final Bandwidth UNLIMITED = new Bandwidth(0);

  /** A sender that wakes this late has lost nothing, as a real link has a queue before it. */
  private static final long QUEUE_NANOS = 2_000_000;

  private final long bytesPerSecond;
  private long freeNanos = Long.MIN_VALUE;

  /** Zero stands for no limit. */
  Bandwidth(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  boolean isLimited() {
    return bytesPerSecond > 0;
  }

  /** Queues these bytes behind all earlier ones, and returns when they will have passed. */
  synchronized long take(int bytes, long nowNanos) {
    freeNanos =
        Math.max(freeNanos, nowNanos - QUEUE_NANOS) + 1_000_000_000L * bytes / bytesPerSecond;
    return freeNanos;
  }
}
