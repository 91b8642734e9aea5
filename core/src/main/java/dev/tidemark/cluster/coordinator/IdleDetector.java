package dev.tidemark.cluster.coordinator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import java.util.Optional;

/**
 * Tells whether the pipeline has anything to do. It goes by the shards' reports and not by the
 * source's transactions, as two pipelines on one server would take each other's heartbeats for
 * work.
 */
public final class IdleDetector {
  /** Longer than the time between two reports of a shard. */
  private static final long QUIET_MILLIS = 2000;

  private final ProgressView progress;
  private final int shards;
  private long changes;
  private long busyUntilMillis = Long.MIN_VALUE;

  public IdleDetector(ProgressView progress, int shards) {
    this.progress = progress;
    this.shards = shards;
  }

  /** Whether for a while no change has been merged, and no table has needed reading. */
  boolean isIdle(long nowMillis) {
    long merged = 0;
    boolean settled = true;
    for (int shard = 0; shard < shards; shard++) {
      Optional<ShardProgress> report = progress.shard(shard);
      merged += report.map(ShardProgress::changes).orElse(0L);
      settled &=
          report.isPresent() && report.get().lanes().stream().allMatch(IdleDetector::isSettled);
    }
    if (!settled || merged != changes) {
      busyUntilMillis = nowMillis + QUIET_MILLIS;
    }
    changes = merged;
    return nowMillis >= busyUntilMillis;
  }

  private static boolean isSettled(LaneProgress lane) {
    return switch (lane.state()) {
      case PENDING, COPYING, REPAIRING -> false;
      case LIVE, STREAMING, FAILED, RETIRED -> true;
    };
  }
}
