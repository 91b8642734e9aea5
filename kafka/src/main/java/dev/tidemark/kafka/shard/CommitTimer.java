package dev.tidemark.kafka.shard;

import java.util.ArrayDeque;
import java.util.Deque;

/** Times the steps of a shard's commits that follow their records. Safe to share. */
final class CommitTimer {
  private static final int KEPT = 5;

  private final Deque<Long> recentMillis = new ArrayDeque<>();
  private long storedNanos;
  private boolean isTiming;
  private long usualMillis;

  /** A turn's last records have been stored. */
  synchronized void stored(long nowNanos) {
    storedNanos = nowNanos;
    isTiming = true;
  }

  /** A turn may carry several checkpoints, and counts once. */
  synchronized void committed(long nowNanos) {
    if (isTiming) {
      isTiming = false;
      recentMillis.add((nowNanos - storedNanos) / 1_000_000);
      if (recentMillis.size() > KEPT) {
        recentMillis.remove();
      }
      usualMillis = recentMillis.stream().sorted().toList().get((recentMillis.size() - 1) / 2);
    }
  }

  /** The median of the last few, so that one outage does not count. Zero before the first. */
  synchronized long usualMillis() {
    return usualMillis;
  }
}
