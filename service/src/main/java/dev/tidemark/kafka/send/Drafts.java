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
  private static final int BACKLOG_GAP_MILLIS = 250;

  private final Outlet sender;
  private final Compression compression;
  private final Executor encoders;
  private final long batchBytes;
  private final Map<TopicPartition, Draft> open = new LinkedHashMap<>();
  private long openBytes;
  private long uncommittedBytes;

  /** Where drafts go: a {@link Sender}, or a {@link Shredder}. */
  public interface Outlet {
    /** Whether output is made faster than Kafka takes it. */
    boolean hasBacklog();

    void awaitRoom();

    void write(Draft draft);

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
      seal().forEach(sender::write);
    }
    Draft draft = open.computeIfAbsent(partition, _ -> new Draft(partition, compression, encoders));
    draft.add(bytes, compressible, part);
    openBytes += bytes;
    uncommittedBytes += bytes;
    return draft;
  }

  /** Hands everything over, and waits until the sender has room again. */
  public void flush() {
    seal().forEach(sender::write);
    sender.awaitRoom();
  }

  /**
   * A commit costs as much CPU as a megabyte of rows. It also cuts a batch short, and its
   * partitions take none until it is complete.
   */
  public int commitGapMillis() {
    return sender.hasBacklog()
        ? BACKLOG_GAP_MILLIS
        : (int) Math.min(uncommittedBytes / BYTES_PER_GAP_MILLI, BULK_GAP_MILLIS);
  }

  public void commit(Runnable then) {
    uncommittedBytes = 0;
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
