package dev.tidemark.merge.shard;

import dev.tidemark.merge.merger.CopyView;
import java.util.List;
import java.util.Set;

/** Gets a shard's tables read. It cannot change the output except by having marks written. */
public interface Planning {
  /**
   * Called on the shard's thread between transactions: after every chunk, and at least every 50 ms.
   *
   * @param copies the tables under copy whose first lane is in this shard, valid during the call
   * @param pos the position that the merger has reached
   * @param storedPos the position up to which Kafka has stored the chunks that it emitted
   */
  void plan(List<CopyView> copies, long pos, long storedPos, long nowMillis);

  /**
   * Called on the shard's thread before each {@link #plan}.
   *
   * @param parked the names of the tables that have parked records in this shard
   */
  default void observe(SenderLoad load, Set<String> parked) {}

  /**
   * Called on the shard's thread as it begins a commit. The result is run, on any thread, only if
   * that commit goes through.
   *
   * @param reads those with open windows that may keep runs in this shard's room
   */
  default Runnable beforeCommit(Set<Long> reads, long nowMillis) {
    return () -> {};
  }
}
