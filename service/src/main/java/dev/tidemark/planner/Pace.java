package dev.tidemark.planner;

/**
 * How many of a table's chunks may be on their way at once. Live changes queue behind chunks that
 * wait for a merger, so that wait is the lag that the copy causes. As in delay-based congestion
 * control, the allowance doubles with each round of short waits and halves with each round of long
 * ones. A slow source makes no chunk wait, and so is not held back.
 */
final class Pace {
  private static final int FEWEST = 4;
  private static final int AT_FIRST = 8;

  /** Above the time that a chunk takes through idle mergers and their progress reports. */
  private static final long SHORT_MILLIS = 600;

  private static final long LONG_MILLIS = 1_000;

  /**
   * With lanes, a wait lasts until the slowest has committed and its report has come, which can
   * take a second with nothing queued.
   */
  private static final long LANES_MILLIS = 600;

  private final long unavoidableMillis;
  private double chunks = AT_FIRST;
  private boolean met;

  Pace(int lanes) {
    unavoidableMillis = lanes > 1 ? LANES_MILLIS : 0;
  }

  int chunks(int most) {
    chunks = Math.clamp(chunks, FEWEST, Math.max(AT_FIRST, most));
    return Math.min((int) chunks, most);
  }

  /** A chunk was merged in every lane this long after its read had finished. */
  void merged(long waitedMillis) {
    if (waitedMillis > unavoidableMillis + LONG_MILLIS) {
      met = true;
      chunks -= 0.5;
    } else if (waitedMillis < unavoidableMillis + SHORT_MILLIS) {
      // Once the limit has been met, it is approached gently.
      chunks += met ? 0.25 : 1;
    }
  }
}
