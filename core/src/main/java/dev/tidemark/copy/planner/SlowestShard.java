package dev.tidemark.copy.planner;

import dev.tidemark.model.progress.ProgressView;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures how far the slowest shard trails this one's merger. A copy delays every shard that
 * writes to the same brokers, and those with thousands of topics the most.
 */
final class SlowestShard {
  /** A shard that is further behind has a fault, which a slower copy would not mend. */
  private static final long FAULT_MILLIS = 8_000;

  /** When the merger came to each position. */
  private final NavigableMap<Long, Long> reachedMillis = new TreeMap<>();

  /** For how long the merger, now at {@code pos}, has been past the slowest shard's report. */
  long millis(ProgressView progress, int shards, long pos, long nowMillis) {
    reachedMillis.putIfAbsent(pos, nowMillis);
    // An older time is kept, so that a shard which stands still is seen to have a fault.
    reachedMillis.values().removeIf(millis -> nowMillis - millis > 2 * FAULT_MILLIS);
    long most = 0;
    for (int shard = 0; shard < shards; shard++) {
      Map.Entry<Long, Long> passed = reachedMillis.higherEntry(progress.pos(shard));
      long millis = passed == null ? 0 : nowMillis - passed.getValue();
      most = millis > FAULT_MILLIS ? most : Math.max(most, millis);
    }
    return most;
  }
}
