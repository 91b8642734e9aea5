package dev.tidemark.copy.staging;

import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import java.util.List;

/** A reader's side of staging. Safe to share between threads. */
public interface StagingWriter {
  /** One chunk, by lane. */
  record Rows(Placement placement, List<List<Segment>> lanes) {}

  /**
   * Stages each lane's segments with its shard, and returns once all are durable. A lane with no
   * segments gets {@link Staged#NOTHING}.
   */
  List<Staged> stage(Placement placement, List<List<Segment>> lanes);

  /** As above for each of these, which together are about the size of one chunk. */
  default List<List<Staged>> stage(List<Rows> chunks) {
    return chunks.stream().map(chunk -> stage(chunk.placement(), chunk.lanes())).toList();
  }
}
