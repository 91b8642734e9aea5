package dev.tidemark.copy.planner;

import dev.tidemark.copy.staging.RunStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a shard's runs, which nothing else does.
 *
 * <p>A scan stores nothing until a committed state has its window, and counts only while that is
 * open. So the sweeper notes where the runs end, and then which windows are open. What lies below
 * those ends goes after a commit in which all those windows are closed. An owner that has been
 * replaced cannot commit, and a request that comes late names only offsets that are free for good.
 */
final class RunSweeper {
  private static final long LOOK_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 10_000;

  /** The runs below {@code ends}, and the reads that may need them. */
  private record Extent(Map<Integer, Long> ends, Set<Long> reads) {
    Extent among(Set<Long> open) {
      Set<Long> left = new HashSet<>(reads);
      return left.retainAll(open) ? new Extent(ends, left) : this;
    }
  }

  private final int shard;
  private final RunStore runs;

  /** Each has more reads than the one before it, which bounds their number. */
  private final List<Extent> extents = new ArrayList<>();

  private volatile Set<Long> committedReads = Set.of();
  private @Nullable CompletableFuture<Map<Integer, Long>> look;
  private long nextLookMillis = Long.MIN_VALUE;
  private boolean mayHaveGrown = true;

  RunSweeper(int shard, RunStore runs) {
    this.shard = shard;
    this.runs = runs;
  }

  /** Whether every owner from now on will spare this read's runs while its window is open. */
  boolean spares(long read) {
    return committedReads.contains(read);
  }

  /** As {@link dev.tidemark.merge.shard.Planning#beforeCommit}. */
  Runnable beforeCommit(Set<Long> reads, long nowMillis) {
    extents.replaceAll(extent -> extent.among(reads));
    look(reads, nowMillis);
    for (int at = extents.size() - 1; at > 0; at--) {
      if (extents.get(at).reads().equals(extents.get(at - 1).reads())) {
        extents.remove(at - 1);
      }
    }
    boolean isFree = !extents.isEmpty() && extents.getFirst().reads().isEmpty();
    Map<Integer, Long> free = isFree ? extents.removeFirst().ends() : Map.of();
    return () -> {
      committedReads = reads;
      if (!free.isEmpty()) {
        runs.trim(free);
      }
    };
  }

  private void look(Set<Long> reads, long nowMillis) {
    if (look != null && look.isDone()) {
      if (look.isCompletedExceptionally()) {
        mayHaveGrown = true;
        nextLookMillis = nowMillis + RETRY_MILLIS;
      } else {
        extents.add(new Extent(look.resultNow(), reads));
      }
      look = null;
    }
    if (look == null && mayHaveGrown && nowMillis >= nextLookMillis) {
      nextLookMillis = nowMillis + LOOK_MILLIS;
      look = runs.ends(shard);
      mayHaveGrown = false;
    }
    mayHaveGrown |= !reads.isEmpty();
  }
}
