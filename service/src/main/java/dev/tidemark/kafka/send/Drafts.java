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
  private final Outlet sender;
  private final Compression compression;
  private final Executor encoders;
  private final long batchBytes;
  private final Map<TopicPartition, Draft> open = new LinkedHashMap<>();
  private long openBytes;

  /** Where drafts go: a {@link Sender}, or a {@link Shredder}. */
  public interface Outlet {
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
    if (openBytes >= batchBytes) {
      seal().forEach(sender::write);
    }
    Draft draft = open.computeIfAbsent(partition, _ -> new Draft(partition, compression, encoders));
    draft.add(bytes, compressible, part);
    openBytes += bytes;
    return draft;
  }

  /** Hands everything over, and waits until the sender has room again. */
  public void flush() {
    seal().forEach(sender::write);
    sender.awaitRoom();
  }

  public void commit(Runnable then) {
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
