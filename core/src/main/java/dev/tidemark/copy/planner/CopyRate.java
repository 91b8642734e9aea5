package dev.tidemark.copy.planner;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How fast the whole pipeline copies, by its reports. */
final class CopyRate {
  /** Rows come in lumps, a commit apart. */
  private static final double MEMORY_MILLIS = 5000;

  private final Map<Integer, Copied> copied = new HashMap<>();
  private long lookedMillis;
  private double bytes;
  private double shardMillis;

  private record Copied(long bytes, long rows) {
    /** A table that is live reports no bytes, and a small one is live with its first rows. */
    private static final long GUESSED_ROW_BYTES = 200;

    static Copied of(List<LaneProgress> lanes) {
      return new Copied(
          lanes.stream().mapToLong(LaneProgress::copiedBytes).sum(),
          lanes.stream().mapToLong(lane -> lane.digest().rows()).sum());
    }

    long bytesSince(Copied before) {
      return Math.max(bytes - before.bytes, GUESSED_ROW_BYTES * Math.max(0, rows - before.rows));
    }
  }

  /** Returns the bytes a second for each shard that copies, which is infinite until it is known. */
  double look(List<ShardProgress> reports, long nowMillis) {
    long passedMillis = copied.isEmpty() ? 0 : nowMillis - lookedMillis;
    lookedMillis = nowMillis;
    double kept = MEMORY_MILLIS / (MEMORY_MILLIS + passedMillis);
    bytes *= kept;
    shardMillis *= kept;
    for (ShardProgress report : reports) {
      Copied now = Copied.of(report.lanes());
      Copied before = copied.put(report.shard(), now);
      if (before != null) {
        bytes += now.bytesSince(before);
        shardMillis += report.lanes().stream().anyMatch(LaneProgress::beingRead) ? passedMillis : 0;
      }
    }
    return shardMillis > 0 ? 1000 * bytes / shardMillis : Double.POSITIVE_INFINITY;
  }
}
