package dev.tidemark.copy.planner;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Estimates how long a chunk would wait for its commits if its shard had no others on their way.
 * The shard's own commits show most of that at once. What they do not show, such as a slow journal
 * or another shard of a wide table, is the wait that sending less does not relieve.
 *
 * <p>A broker that the copy has filled slows every step of a commit. If that passed for a longer
 * way, the copy would send it more. So only the quickest of the recent commits count.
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

  /** And about the longest, with nothing queued. */
  private static final int MOST_IN_COMMITS = 6;

  /** Some of any wait is for the chunk's bytes. */
  private static final double MOST_FIXED = 0.75;

  /** Waits vary, so a smaller cut than to this part would not show what it has relieved. */
  private static final double TELLING_CUT = 0.7;

  /** A cut that leaves less of the wait than this has helped. */
  private static final double UNRELIEVED = 0.9;

  /** While the waits still rise by so much, the cut is measured from a later point. */
  private static final double TELLING_RISE = 1.05;

  /** A way that has really grown is believed after this long. */
  private static final long RECENT_MILLIS = 20_000;

  /** How long the last steps of a commit took, by when that was seen. */
  private final NavigableMap<Long, Long> commits = new TreeMap<>();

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

  /** The longest wait that such commits can explain by themselves. */
  static double mostMillis(long commitMillis) {
    return (double) MOST_IN_COMMITS * commitMillis;
  }

  /** How many have been added. */
  long waits() {
    return waits;
  }

  /** The shard's commits now take this long once their records are stored, or zero if unknown. */
  void addCommit(long commitMillis, long nowMillis) {
    if (commitMillis > 0) {
      commits.put(nowMillis, commitMillis);
      commits.headMap(nowMillis - RECENT_MILLIS).clear();
    }
  }

  double millis() {
    long commitMillis = commits.values().stream().min(Long::compare).orElse(0L);
    return Math.max(unqueuedMillis, (double) WAY_IN_COMMITS * commitMillis);
  }
}
