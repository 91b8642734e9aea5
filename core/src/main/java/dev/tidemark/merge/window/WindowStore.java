package dev.tidemark.merge.window;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * Where one shard keeps the older changes of windows that stay open for long, and the tokens of
 * scans by page. For one thread.
 */
public interface WindowStore {
  /**
   * How much journal may pass before a window counts as long. A successor then reads the journal
   * again from two such steps back at most.
   */
  default long stepBytes() {
    return 16L << 20;
  }

  /** Returns the block's offset once it is durable; empty if it cannot be stored just now. */
  OptionalLong append(byte[] block);

  /** Empty if the block is gone for good. A passing failure throws. */
  Optional<byte[]> get(long offset);

  /** Deletes the blocks below this offset. Best effort, and for any thread. */
  void trim(long offset);
}
