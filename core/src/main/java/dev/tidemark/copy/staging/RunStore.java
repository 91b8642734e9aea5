package dev.tidemark.copy.staging;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.RunAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Where a scan's sorted pieces wait until they are folded into chunks. Safe to share between
 * threads. A passing failure throws.
 */
public interface RunStore {
  /** Returns once all are durable. Blocks with different {@code spread} may go to other brokers. */
  List<RunAddress> put(int shard, int spread, List<byte[]> blocks);

  /** As the other, for blocks that {@code seal} has yet to make. It may run on any thread. */
  default List<RunAddress> put(
      int shard, int spread, List<Slice> contents, Function<Slice, byte[]> seal) {
    return put(shard, spread, contents.stream().map(seal).toList());
  }

  /** Empty if the block is gone for good or damaged. */
  Optional<byte[]> get(RunAddress address);

  /** As {@link #get}, for a block that is small and will be asked for again. */
  default Optional<byte[]> getIndex(RunAddress address) {
    return get(address);
  }

  /** By partition, the offset below which all of the shard's blocks lie. It does not wait. */
  CompletableFuture<Map<Integer, Long>> ends(int shard);

  /** Begins to delete the blocks below these {@link #ends}. That may fail in silence. */
  void trim(Map<Integer, Long> ends);
}
