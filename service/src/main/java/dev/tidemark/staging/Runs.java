package dev.tidemark.staging;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where a scan's sorted pieces wait until they are folded into chunks. Mergers never read it, so a
 * loss costs only another scan. Safe to share between threads. A passing failure throws.
 */
public interface Runs {
  /** Where a block is, and the hash of its bytes. */
  record Address(int partition, long offset, long hash) {}

  /** Returns once all are durable. Blocks with different {@code spread} may go to other brokers. */
  List<Address> put(int shard, int spread, List<byte[]> blocks);

  /** Empty if the block is gone for good or damaged. */
  Optional<byte[]> get(Address address);

  /** Begins to delete all of the shard's blocks. */
  CompletableFuture<Void> clear(int shard);
}
