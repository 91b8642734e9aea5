package dev.tidemark.kafka.protocol.send;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Records for one partition that will be one batch. They are encoded as late as possible, so that a
 * merger's thread never does it and small pending batches can still be joined. One thread holds it
 * at a time.
 */
public final class PendingBatch {
  /** Below this, a batch has too few records to repeat much. */
  private static final int COMPRESS_BYTES = 512;

  /** Below this, handing the work to another thread does. */
  private static final int ENCODE_AHEAD_BYTES = 64 << 10;

  private final TopicPartition partition;
  private final Compression compression;
  private final Executor encoders;
  private final List<Consumer<BatchBuilder>> parts = new ArrayList<>();
  private final List<LongConsumer> offsetListeners = new ArrayList<>();
  private long bytes;
  private boolean compressible;
  private boolean isDeferred;
  private boolean isAlone;
  private @Nullable CompletableFuture<EncodedBatch> encoding;

  public PendingBatch(TopicPartition partition, Compression compression, Executor encoders) {
    this.partition = partition;
    this.compression = compression;
    this.encoders = encoders;
  }

  public static PendingBatch uncompressed(TopicPartition partition, Executor encoders) {
    return new PendingBatch(partition, Compression.NONE, encoders);
  }

  public TopicPartition partition() {
    return partition;
  }

  /** About how much memory it holds. */
  long bytes() {
    return bytes;
  }

  /** {@code part} writes at least one record, and may run on any thread. */
  public void add(long partBytes, boolean partCompressible, Consumer<BatchBuilder> part) {
    parts.add(part);
    bytes += partBytes;
    compressible |= partCompressible;
  }

  /**
   * The listener learns, on the sender's thread, an offset at or below the pending batch's records.
   */
  public void whenStored(LongConsumer listener) {
    offsetListeners.add(listener);
  }

  /** Keeps it from being joined with others, so that its listeners learn its very offset. */
  public void keepAlone() {
    isAlone = true;
  }

  /** Keeps it from being encoded before its sender turns to it. */
  public void defer() {
    isDeferred = true;
  }

  boolean isDeferred() {
    return isDeferred;
  }

  void stored(long offset) {
    offsetListeners.forEach(listener -> listener.accept(offset));
  }

  /** Call when nothing more is to be added. */
  void encodeAhead() {
    if (encoding == null && bytes >= ENCODE_AHEAD_BYTES) {
      encoding = CompletableFuture.supplyAsync(this::encode, encoders);
    }
  }

  /**
   * If it is being encoded ahead, its {@link #bytes} fall to the encoded size before {@link #batch}
   * returns, and the listener is told by how much. A large row may yet be opened again to be
   * parked, so it counts in full.
   */
  void shrinkOnceEncoded(LongConsumer listener) {
    if (encoding != null && !LargeRowLock.isLarge(bytes)) {
      encoding =
          encoding.thenApply(encoded -> {
            long savedBytes = Math.max(0, bytes - encoded.bytes().capacity());
            bytes -= savedBytes;
            listener.accept(savedBytes);
            return encoded;
          });
    }
  }

  /**
   * Takes over the records of the pending batch that follows this one, if that is still possible.
   */
  boolean absorb(PendingBatch next, long maxBytes) {
    if (encoding != null
        || next.encoding != null
        || isAlone
        || next.isAlone
        || bytes + next.bytes > maxBytes
        || !compression.equals(next.compression)) {
      return false;
    }
    parts.addAll(next.parts);
    offsetListeners.addAll(next.offsetListeners);
    bytes += next.bytes;
    compressible |= next.compressible;
    return true;
  }

  EncodedBatch batch() {
    if (encoding == null) {
      encoding = CompletableFuture.completedFuture(encode());
    }
    return encoding.join();
  }

  /** Encodes it, for a writer that must choose among its records. */
  public void forEachRecord(Consumer<LooseRecord> visitor) {
    LooseRecord.forEach(batch().seal(), visitor);
  }

  /** Encodes it anew without the other records, and returns whether any is left. */
  boolean keepOnly(Predicate<LooseRecord> isKept) {
    MemoryRecords all = batch().seal();
    parts.add(builder ->
        LooseRecord.forEach(
            all,
            record -> {
              if (isKept.test(record)) {
                record.addTo(builder);
              }
            }));
    encoding = null;
    return batch().records() > 0;
  }

  private EncodedBatch encode() {
    boolean compress = compressible && bytes >= COMPRESS_BYTES;
    BatchBuilder builder =
        new BatchBuilder(compress ? compression : Compression.NONE, Math.toIntExact(bytes));
    parts.forEach(part -> part.accept(builder));
    parts.clear();
    return builder.build();
  }
}
