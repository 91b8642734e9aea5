package dev.tidemark.kafka.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/** Follows the chunks that a merger has emitted until Kafka has stored them. For its thread. */
final class UnstoredChunks {
  private record Chunk(long pos, AtomicInteger unstoredParts) {}

  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long storedPos;

  /** Adds a part of the chunk at this position. Any thread may run the result once it is stored. */
  Runnable add(long pos) {
    if (chunks.isEmpty() || chunks.getLast().pos() != pos) {
      chunks.add(new Chunk(pos, new AtomicInteger()));
    }
    AtomicInteger parts = chunks.getLast().unstoredParts();
    parts.incrementAndGet();
    return parts::decrementAndGet;
  }

  /** That of the last chunk before the first unstored one; the maximum if all are stored. */
  long storedPos() {
    while (!chunks.isEmpty() && chunks.getFirst().unstoredParts().get() == 0) {
      storedPos = chunks.removeFirst().pos();
    }
    return chunks.isEmpty() ? Long.MAX_VALUE : storedPos;
  }
}
