package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;

/** One shard's records since the last hand-over to its sender, by partition. For one thread. */
public final class PendingBatches {
  private static final int BYTES_PER_GAP_MILLI = 40 << 10;
  private static final int BULK_GAP_MILLIS = 200;
  private static final int LONGEST_GAP_MILLIS = 250;
  private static final int GAP_MICROS_PER_PARTITION = 1000;

  private final Outlet sender;
  private final Compression compression;
  private final Executor encoders;
  private final LongSupplier batchBytes;
  private final Map<TopicPartition, PendingBatch> open = new LinkedHashMap<>();
  private long openBytes;
  private long recentBytes;

  /** Where pending batches go: a {@link Sender}, or a {@link DiscardingSender}. */
  public interface Outlet {
    /** Whether output is made faster than Kafka takes it. */
    default boolean hasBacklog() {
      return false;
    }

    /** Whether a turn that has taken at least so long is about to end. */
    default boolean isEndingATurnOf(long millis) {
      return false;
    }

    default void awaitRoom() {}

    void write(Collection<PendingBatch> pendingBatches);

    /** Runs the action once all that was handed over is written, and before anything later is. */
    default void interpose(Runnable action) {}

    void commit(Collection<PendingBatch> pendingBatches, Runnable then);
  }

  public PendingBatches(
      Outlet sender, Compression compression, Executor encoders, LongSupplier batchBytes) {
    this.sender = sender;
    this.compression = compression;
    this.encoders = encoders;
    this.batchBytes = batchBytes;
  }

  /**
   * As {@link PendingBatch#add}. Returns the pending batch, which is not handed over before the
   * next call.
   */
  public PendingBatch add(
      TopicPartition partition, long bytes, boolean compressible, Consumer<BatchBuilder> part) {
    if (openBytes > 0 && openBytes + bytes > batchBytes.getAsLong()) {
      sender.write(seal());
    }
    PendingBatch pendingBatch =
        open.computeIfAbsent(partition, _ -> new PendingBatch(partition, compression, encoders));
    pendingBatch.add(bytes, compressible, part);
    openBytes += bytes;
    recentBytes += bytes;
    return pendingBatch;
  }

  /** Hands everything over, and waits until the sender has room again. */
  public void flush() {
    recentBytes = 0;
    sender.write(seal());
    sender.awaitRoom();
  }

  /**
   * A hand-over cuts a batch short, and a commit costs as much CPU as a megabyte of rows. A
   * broker's work goes by batches and not by records, so output to many partitions must gather for
   * longer. A long turn of the sender has spaced the commits already, and what misses the next
   * would wait for as long again.
   */
  public int commitGapMillis() {
    if (sender.hasBacklog()) {
      return LONGEST_GAP_MILLIS;
    }
    int byBytes = (int) Math.min(recentBytes / BYTES_PER_GAP_MILLI, BULK_GAP_MILLIS);
    if (sender.isEndingATurnOf(LONGEST_GAP_MILLIS)) {
      return byBytes;
    }
    return Math.clamp(
        (long) (open.size() - 1) * GAP_MICROS_PER_PARTITION / 1000, byBytes, LONGEST_GAP_MILLIS);
  }

  /** As {@link Outlet#interpose}, after the open pending batches too. */
  public void interpose(Runnable action) {
    sender.write(seal());
    sender.interpose(action);
  }

  public void commit(Runnable then) {
    recentBytes = 0;
    sender.commit(seal(), then);
  }

  private List<PendingBatch> seal() {
    sender.awaitRoom();
    List<PendingBatch> sealed = List.copyOf(open.values());
    open.clear();
    openBytes = 0;
    for (PendingBatch pendingBatch : sealed) {
      // A smaller one stays open to its neighbours, as a broker's work goes by batches.
      if (pendingBatch.bytes() >= batchBytes.getAsLong() / 4 && !pendingBatch.isDeferred()) {
        pendingBatch.encodeAhead();
      }
    }
    return sealed;
  }
}
