package dev.tidemark.node;

import dev.tidemark.cluster.NodeReport.Fitness;

/**
 * Divides the heap so that one node can hold every role at once. Half is left for Kafka's clients,
 * the tables' descriptions, chunks on their way and the garbage collector.
 */
record MemoryBudgets(long heapBytes, int shards) {
  private static final long SMALLEST_BYTES = 256 << 10;
  private static final long LARGEST_SHARD_BYTES = 256 << 20;
  private static final long CRAMPED_BELOW_BYTES = 100 << 20;
  private static final long HEAP_BYTES_PER_READ = 56 << 20;

  long shardBytes() {
    return Math.clamp(heapBytes / 4 / shards, SMALLEST_BYTES, LARGEST_SHARD_BYTES);
  }

  /** For all of the node's reads together. */
  long readerBytes() {
    return heapBytes / 4;
  }

  Fitness fitness() {
    return heapBytes < CRAMPED_BELOW_BYTES ? Fitness.CRAMPED : Fitness.FIT;
  }

  int readerCapacity() {
    return Math.clamp(heapBytes / HEAP_BYTES_PER_READ, 1, 1024);
  }
}
