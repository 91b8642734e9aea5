package dev.tidemark.copy.planner;

/**
 * How many chunks of one shard's table may be on their way at once. A high mark takes the same path
 * as a live change, so the time until every lane has committed it is the lag of the table's
 * neighbours. As in delay-based congestion control, the allowance is steered to keep that time a
 * little above what it is with nothing queued. A slow source makes no chunk wait, and so is not
 * held back.
 *
 * <p>A shard's tables share one, since a table that begins behind the others' chunks would take
 * their queue for the length of the way, and add its own to it.
 */
final class InFlightLimit {
  private static final int FEWEST = 3;
  private static final int AT_FIRST = 8;

  /**
   * All shards begin at once, so a longer wait is taken for their queue until it is shown not to
   * be.
   */
  private static final double LONGEST_PRESUMED_MILLIS = 1000;

  /** With the default on top, the wait still leaves room under the promised five seconds. */
  private static final double LONGEST_EXCUSED_MILLIS = 3000;

  private final int addedLagMillis;
  private double chunks = AT_FIRST;
  private int ceiling = AT_FIRST;
  private long merged;
  private double recentMillis;
  private double unqueuedMillis = LONGEST_PRESUMED_MILLIS;
  private double share = 1;
  private int used = Integer.MAX_VALUE;
  private boolean met;

  InFlightLimit(int addedLagMillis) {
    this.addedLagMillis = addedLagMillis;
  }

  /** Sets the part of the allowed lag that it aims for. */
  void setShare(double share) {
    this.share = share;
  }

  /** Sets how much of the allowance is in use. */
  void setUsed(int chunks) {
    used = chunks;
  }

  int chunks(int most) {
    ceiling = Math.max(ceiling, most);
    return Math.min((int) chunks, most);
  }

  /** A chunk was committed in every lane this long after its read had finished. */
  void merged(long waitedMillis) {
    merged++;
    recentMillis += (waitedMillis - recentMillis) / Math.min(merged, AT_FIRST);
    // The fewest chunks make no queue. What they wait for is not the copy, which must not starve.
    unqueuedMillis =
        Math.min(recentMillis, chunks <= FEWEST ? LONGEST_EXCUSED_MILLIS : unqueuedMillis);
    double room = Math.clamp(1 - (waitedMillis - unqueuedMillis) / (share * addedLagMillis), -1, 1);
    met |= room < 0;
    if (room > 0 && chunks > 2.0 * used) {
      // Something else holds the copy back, and an allowance that it never used is not known to be
      // safe.
      return;
    }
    // The allowance can double in a round until the limit has been met, and is then eased.
    chunks = Math.clamp(chunks + (met ? room / 3 : room), FEWEST, ceiling);
  }
}
