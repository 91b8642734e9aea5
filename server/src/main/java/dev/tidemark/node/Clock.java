package dev.tidemark.node;

/** Time since the process began, which no change of the wall clock affects. */
final class Clock {
  private static final long START_NANOS = System.nanoTime();

  private Clock() {}

  static long nowMillis() {
    return (System.nanoTime() - START_NANOS) / 1_000_000;
  }
}
