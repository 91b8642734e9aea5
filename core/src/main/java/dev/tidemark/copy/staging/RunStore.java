package dev.tidemark.copy.staging;

import dev.tidemark.model.mark.RunAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where a scan's sorted pieces wait until they are folded into chunks. Mergers never read it, so a
 * loss costs only another scan. Safe to share between threads. A passing failure throws.
 */
public interface RunStore {
  /** Returns once all are durable. Blocks with different {@code spread} may go to other brokers. */
  List<RunAddress> put(int shard, int spread, List<byte[]> blocks);

  /** Empty if the block is gone for good or damaged. */
  Optional<byte[]> get(RunAddress address);

  /** As {@link #get}, for a block that is small and will be asked for again. */
  default Optional<byte[]> getIndex(RunAddress address) {
    return get(address);
  }

  /** Begins to delete all of the shard's blocks. */
  CompletableFuture<Void> clear(int shard);
}
