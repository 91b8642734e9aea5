package dev.tidemark.copy.staging;

import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import java.util.List;
import java.util.Optional;

/** A merger's side of staging, for one shard. A passing failure throws. */
public interface StagingReader {
  /** Says that the shard's parts of a chunk will be fetched soon. */
  default void expect(List<Staged> parts) {}

  /** Empty if the chunk is gone for good or damaged. */
  Optional<List<Segment>> fetch(Staged staged);
}
