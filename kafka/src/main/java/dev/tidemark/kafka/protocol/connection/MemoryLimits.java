package dev.tidemark.kafka.protocol.connection;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A process's limits on memory for records on their way to and from Kafka. They follow the heap.
 */
public final class MemoryLimits {
  /** Half of this holds two slow commits' worth of a busy shard's output, once compressed. */
  private static final int BATCHES_PER_SENDER = 24;

  /** What a heap needs for everything else before its senders get more than a sixteenth. */
  private static final long SMALL_HEAP_BYTES = 512 << 20;

  /** Twice a chunk of the default size, as it is held compressed and plain for a moment. */
  private static final long CHUNK_BYTES = 8 << 20;

  private static final long SMALLEST_BYTES = 64 << 10;

  private final long heapBytes;
  private final AtomicInteger senders = new AtomicInteger();
  private final Allowance openChunks;
  private final long batchBytes;
  private final long sharedBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final Semaphore prefetches;

  public MemoryLimits(long heapBytes) {
    batchBytes = Math.clamp(heapBytes / 256, 128 << 10, 8 << 20);
    sharedBytes = Math.max(heapBytes / 16, (heapBytes - SMALL_HEAP_BYTES) / 8);
    this.heapBytes = heapBytes;
    openChunks = new Allowance(heapBytes / 8, CHUNK_BYTES);
    prefetches = new Semaphore((int) Math.clamp(heapBytes / 12 / CHUNK_BYTES, 1, 32));
  }

  /**
   * A broker takes one batch of a partition at a time, so large ones are the way to go fast. Each
   * shard can hold over two of them, so they shrink on a node that has many.
   */
  public long batchBytes() {
    return Math.clamp(heapBytes / 16 / Math.max(1, senders.get()), SMALLEST_BYTES, batchBytes);
  }

  /**
   * How much of a shard's output may be open as single records, on its way to or from being parked.
   * Short records then take up to five times as much.
   */
  public long looseBytes() {
    return batchBytes() / 2;
  }

  /** For one of so many shards. Each can hold two fetches, and as much again that it has opened. */
  public int journalFetchBytes(int shards) {
    return (int) Math.clamp(heapBytes / 24 / shards, SMALLEST_BYTES, 1 << 20);
  }

  public void countSenders(int change) {
    senders.addAndGet(change);
  }

  /** For the chunks that mergers are emitting, which takes as long as Kafka does. */
  public Allowance openChunks() {
    return openChunks;
  }

  /** A sender that holds little always has room, so it waits only for its own writes. */
  public boolean hasRoom(long senderBytes) {
    return isBelow(senderBytes, 1);
  }

  /**
   * Whether a sender's shard should begin no more reads. The other half of the room is for the
   * chunks that have been begun, and for the live changes of all the node's shards.
   */
  public boolean isFilling(long senderBytes) {
    return !isBelow(senderBytes, 2);
  }

  private boolean isBelow(long senderBytes, int divisor) {
    return senderBytes < batchBytes() / 2
        || (senderBytes < BATCHES_PER_SENDER * batchBytes / divisor
            && heldBytes.get() < sharedBytes / divisor);
  }

  public void hold(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  /** One permit for each staged chunk that may be fetched before it is needed. */
  public Semaphore prefetches() {
    return prefetches;
  }
}
