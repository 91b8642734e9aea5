package dev.tidemark.node;

import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.coordinator.tables.Sizing;
import dev.tidemark.config.ConfigException;
import dev.tidemark.follow.relay.Relay;

/**
 * Divides the heap so that one node can hold every role at once. Half is left for Kafka's clients,
 * the tables' descriptions, chunks on their way and the garbage collector.
 */
record MemoryBudgets(long heapBytes, int shards) {
  private static final long SMALLEST_BYTES = 256 << 10;
  private static final int SMALLEST_SPLIT_BYTES = 64 << 10;
  private static final long LARGEST_SHARD_BYTES = 256 << 20;
  private static final long CRAMPED_BELOW_BYTES = 100 << 20;
  private static final long HEAP_BYTES_PER_BUSY_SHARD = 6 << 20;
  private static final long HEAP_BYTES_PER_READ = 56 << 20;

  /** Each shard has clients of its own, and each of those knows all shards' partitions. */
  private static final long HEAP_BYTES_PER_PAIR_OF_SHARDS = 8 << 10;

  /**
   * Throws unless the heap holds every shard, as it must when the other nodes are gone. No number
   * that follows from the data is refused, as the node that chose it holds it, and smaller ones can
   * share it.
   */
  void check() {
    long neededBytes = HEAP_BYTES_PER_PAIR_OF_SHARDS * shards * shards;
    if (shards > Sizing.MOST_SHARDS && heapBytes < neededBytes) {
      // Java keeps a part of what it is given to itself.
      long advisedMegabytes = (neededBytes * 5 / 4 / (1 << 20)) + 1;
      throw new ConfigException(
          "a heap of %d MB is too small for %d shards; give the node %d MB, or choose fewer shards before the pipeline first starts"
              .formatted(heapBytes >> 20, shards, advisedMegabytes));
    }
  }

  /** A power of two, with room in this process for all of them to copy at once. */
  static int shardsThatFit() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return (int) Long.highestOneBit(heapBytes / HEAP_BYTES_PER_BUSY_SHARD);
  }

  long shardBytes() {
    return Math.clamp(heapBytes / 4 / shards, SMALLEST_BYTES, LARGEST_SHARD_BYTES);
  }

  /** A relay may be filling a journal batch for every shard, and each merger holds one whole. */
  int splitBytes() {
    return Math.clamp(heapBytes / 16 / shards, SMALLEST_SPLIT_BYTES, Relay.SPLIT_BYTES);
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
