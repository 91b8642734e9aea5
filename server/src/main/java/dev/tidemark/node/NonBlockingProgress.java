package dev.tidemark.node;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.Optional;

/**
 * Progress for planners, which run on their mergers' threads. Until the topic has been read, it
 * seems that no shard has committed, so the copy waits and live changes do not.
 */
record NonBlockingProgress(Pipeline pipeline) implements ProgressView {
  @Override
  public Optional<ShardProgress> shard(int shard) {
    return pipeline.progressSoFar().shard(shard);
  }

  @Override
  public long pos(int shard) {
    return pipeline.progressSoFar().pos(shard);
  }

  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return pipeline.progressSoFar().lanes(placement);
  }
}
