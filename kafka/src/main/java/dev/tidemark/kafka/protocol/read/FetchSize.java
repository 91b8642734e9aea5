package dev.tidemark.kafka.protocol.read;

import org.apache.kafka.common.record.internal.Records;

/**
 * How much the next fetch of a read asks for. What lies beyond the place where the read stops is
 * sent in vain, as is the part of a batch with which each answer ends.
 */
final class FetchSize {
  private static final int MOST_BYTES = 2 << 20;
  private static final int LEAST_BYTES = 16 << 10;

  /** A fetch of one byte brings one whole batch. */
  private static final int ONE_BATCH = 1;

  /** A sparing fetch is at most this part of what came before, and a batch this part of a fetch. */
  private static final int PARTS = 12;

  private final boolean spares;
  private long readBytes;
  private int batchBytes = Integer.MAX_VALUE;

  /** Unless it {@code spares} the brokers, it saves round trips instead. */
  FetchSize(boolean spares) {
    this.spares = spares;
  }

  void took(Records answer) {
    readBytes += answer.sizeInBytes();
    batchBytes = 0;
    answer.batches().forEach(batch -> batchBytes = Math.max(batchBytes, batch.sizeInBytes()));
  }

  int next() {
    int bytes = Math.clamp(readBytes / PARTS, LEAST_BYTES, MOST_BYTES);
    return !spares ? MOST_BYTES : batchBytes > bytes / PARTS ? ONE_BATCH : bytes;
  }
}
