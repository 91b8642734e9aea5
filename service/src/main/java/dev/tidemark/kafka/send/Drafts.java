package dev.tidemark.kafka.send;

import dev.tidemark.kafka.batch.BatchBuilder;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;

/** One shard's records since the last hand-over to its sender, by partition. For one thread. */
public final class Drafts {
  private static final int BYTES_PER_GAP_MILLI = 40 << 10;
  private static final int BULK_GAP_MILLIS = 100;
  private static final int LONGEST_GAP_MILLIS = 250;
  private static final int GAP_MICROS_PER_PARTITION = 1000;

  private final Outlet sender;
  private final Compression compression;
  private final Executor encoders;
  private final long batchBytes;
  private final Map<TopicPartition, Draft> open = new LinkedHashMap<>();
  private long openBytes;
  private long recentBytes;

  /** Where drafts go: a {@link Sender}, or a {@link Shredder}. */
  public interface Outlet {
    /** Whether output is made faster than Kafka takes it. */
    boolean hasBacklog();

    void awaitRoom();

    void write(Collection<Draft> drafts);

    /** The drafts from here on must not be seen unless the next commit is made. */
    default void withhold() {}

    void commit(Collection<Draft> drafts, Runnable then);
  }

  public Drafts(Outlet sender, Compression compression, Executor encoders, long batchBytes) {
    this.sender = sender;
    this.compression = compression;
    this.encoders = encoders;
    this.batchBytes = batchBytes;
  }

  /** As {@link Draft#add}. Returns the draft, which is not handed over before the next call. */
  public Draft add(
      TopicPartition partition, long bytes, boolean compressible, Consumer<BatchBuilder> part) {
    if (openBytes > 0 && openBytes + bytes > batchBytes) {
      sender.write(seal());
    }
    Draft draft = open.computeIfAbsent(partition, _ -> new Draft(partition, compression, encoders));
    draft.add(bytes, compressible, part);
    openBytes += bytes;
    recentBytes += bytes;
    return draft;
  }

  /** As {@link Outlet#withhold}, for the open drafts too. */
  public void withhold() {
    sender.withhold();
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
   * longer.
   */
  public int commitGapMillis() {
    if (sender.hasBacklog()) {
      return LONGEST_GAP_MILLIS;
    }
    int byBytes = (int) Math.min(recentBytes / BYTES_PER_GAP_MILLI, BULK_GAP_MILLIS);
    return Math.clamp(
        (long) (open.size() - 1) * GAP_MICROS_PER_PARTITION / 1000, byBytes, LONGEST_GAP_MILLIS);
  }

  public void commit(Runnable then) {
    recentBytes = 0;
    sender.commit(seal(), then);
  }

  private List<Draft> seal() {
    sender.awaitRoom();
    List<Draft> sealed = List.copyOf(open.values());
    open.clear();
    openBytes = 0;
    for (Draft draft : sealed) {
      // A smaller one stays open to its neighbours, as each batch waits for replication in turn.
      if (draft.bytes() >= batchBytes / 2) {
        draft.encodeAhead();
      }
    }
    return sealed;
  }
}
