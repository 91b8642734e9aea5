package dev.tidemark.model.progress;

import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The latest committed progress of all shards. Safe to share between threads; may trail. */
public interface ProgressView {
  /** A full report; empty until the shard has committed once. */
  Optional<ShardProgress> shard(int shard);

  /** The full reports of those of the pipeline's {@code shards} that have committed. */
  default Stream<ShardProgress> reports(int shards) {
    return IntStream.range(0, shards).mapToObj(this::shard).flatMap(Optional::stream);
  }

  /** Every lane in those {@link #reports}. */
  default Stream<LaneProgress> allLanes(int shards) {
    return reports(shards).flatMap(report -> report.lanes().stream());
  }

  /** The same, but waiting for the reports where this one would show none yet. */
  default ProgressView caughtUp() {
    return this;
  }

  /** The shard's position, or zero. Cheaper than {@link #shard}. */
  long pos(int shard);

  /** The lowest position of the table's shards. */
  default long pos(Placement table) {
    return table.shards().stream().mapToLong(this::pos).min().orElseThrow();
  }

  /** The table's lanes that have reported, in lane order. */
  List<LaneProgress> lanes(Placement placement);
}
