package dev.tidemark.node;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.progress.LaneProgress;
import dev.tidemark.progress.ProgressView;
import dev.tidemark.progress.ShardProgress;
import dev.tidemark.table.Placement;
import java.util.List;
import java.util.Optional;

/** Follows the progress topic only once asked, so that a node with no need for it pays nothing. */
record LazyProgress(Pipeline pipeline) implements ProgressView {
  @Override
  public Optional<ShardProgress> shard(int shard) {
    return pipeline.progress().shard(shard);
  }

  @Override
  public long pos(int shard) {
    return pipeline.progress().pos(shard);
  }

  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return pipeline.progress().lanes(placement);
  }
}
