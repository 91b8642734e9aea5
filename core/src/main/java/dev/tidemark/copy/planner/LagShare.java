package dev.tidemark.copy.planner;

import dev.tidemark.model.progress.ProgressView;
import java.util.stream.IntStream;

/**
 * How much of the allowed lag a shard may use. A partition takes only so many rows a second, so the
 * lane with the most left decides when the whole copy ends. Shards share Kafka, and of those that
 * steer by delay, the one that accepts the most goes first.
 */
final class LagShare {
  /** Less would be lost in the noise of the delay, and the shard would never speed up. */
  private static final double LEAST_SHARE = 0.5;

  /** Tables of about one size must differ in their shares before they are far apart. */
  private static final int STEEPNESS = 4;

  private LagShare() {}

  /** A table's chunks are paced by the shard of its first lane, so only that lane counts. */
  static double share(ProgressView progress, int shard, int shards) {
    long most =
        IntStream.range(0, shards).mapToLong(one -> rowsLeft(progress, one)).max().orElse(0);
    return most == 0
        ? 1
        : Math.clamp(
            Math.pow((double) rowsLeft(progress, shard) / most, STEEPNESS), LEAST_SHARE, 1);
  }

  /** Of the shard's lane that has the most. */
  private static long rowsLeft(ProgressView progress, int shard) {
    return progress.shard(shard).stream()
        .flatMap(report -> report.lanes().stream())
        .filter(lane -> lane.lane() == 0 && lane.beingRead())
        .mapToLong(lane ->
            Math.max(0, lane.estimatedRows() / lane.placement().lanes() - lane.copiedRows()))
        .max()
        .orElse(0);
  }
}
