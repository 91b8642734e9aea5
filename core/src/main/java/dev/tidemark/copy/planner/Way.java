package dev.tidemark.copy.planner;

/**
 * Estimates how long a chunk would wait for its commits if its shard had no others on their way.
 * The shard's own commits show most of that at once. What they do not show, such as a slow journal
 * or another shard of a wide table, is the wait that sending less does not relieve.
 */
final class Way {
  private static final int AVERAGED = 8;

  /**
   * The way in units of a commit's last steps, which follow its records. Those are about half of a
   * commit, and a change waits for the journal and for the commit before its own as well.
   */
  private static final int WAY_IN_COMMITS = 5;

  /** In the same units, about the least wait that was measured. */
  private static final int FIXED_IN_COMMITS = 3;

  /** Some of any wait is for the chunk's bytes. */
  private static final double MOST_FIXED = 0.75;

  /** Waits vary, so a smaller cut than to this part would not show what it has relieved. */
  private static final double TELLING_CUT = 0.7;

  /** A cut that leaves less of the wait than this has helped. */
  private static final double UNRELIEVED = 0.9;

  /** While the waits still rise by so much, the cut is measured from a later point. */
  private static final double TELLING_RISE = 1.05;

  private long waits;
  private double recentMillis;
  private double recentChunks;
  private double peakMillis;
  private double peakChunks;
  private double unqueuedMillis;

  /**
   * A chunk has waited this long, as one of so many.
   *
   * @param isFewest whether it was one of too few to make a queue of its own
   */
  void add(double waitedMillis, double among, boolean isFewest) {
    waits++;
    recentMillis += (waitedMillis - recentMillis) / Math.min(waits, AVERAGED);
    recentChunks += (among - recentChunks) / Math.min(waits, AVERAGED);
    unqueuedMillis = Math.min(recentMillis, isFewest ? waitedMillis : unqueuedMillis);
    boolean isCut = recentChunks <= TELLING_CUT * peakChunks;
    if (isCut && recentMillis >= UNRELIEVED * peakMillis) {
      // Where the line through the waits before and after the cut meets no chunks.
      double millisPerChunk = Math.max(0, peakMillis - recentMillis) / (peakChunks - recentChunks);
      unqueuedMillis = Math.max(unqueuedMillis, recentMillis - millisPerChunk * recentChunks);
    }
    if (isCut || recentChunks >= peakChunks || recentMillis > TELLING_RISE * peakMillis) {
      peakMillis = recentMillis;
      peakChunks = recentChunks;
    }
  }

  /** The part of this wait that more chunks would hardly lengthen. */
  static double fixedMillis(double waitedMillis, long commitMillis) {
    return Math.min((double) FIXED_IN_COMMITS * commitMillis, MOST_FIXED * waitedMillis);
  }

  /** How many have been added. */
  long waits() {
    return waits;
  }

  /** {@code commitMillis} is how long the shard's commits take once their records are stored. */
  double millis(long commitMillis) {
    return Math.max(unqueuedMillis, (double) WAY_IN_COMMITS * commitMillis);
  }
}
