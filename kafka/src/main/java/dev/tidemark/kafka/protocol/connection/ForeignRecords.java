package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.StoredRecords;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds records that another program wrote. Each of Tidemark's own has a {@code pos} header, is an
 * {@link Envelope}, or only tells of a quota.
 */
public final class ForeignRecords {
  /** The header by which a node says that a quota holds it back. */
  public static final String THROTTLED = "throttled";

  private static final int FETCH_BYTES = 1 << 20;

  /** A batch, for callers that may not use what Kafka's client does not publish. */
  public record Sample(RecordBatch batch) {
    public long producerId() {
      return batch.producerId();
    }

    public boolean isForeign() {
      return ForeignRecords.isForeign(batch);
    }
  }

  private ForeignRecords() {}

  /** Whether any of so many batches from {@code start} is {@code foreign}. */
  public static boolean isIn(
      Fetches fetches,
      TopicPartition partition,
      long start,
      long end,
      long batches,
      Predicate<Sample> foreign) {
    long offset = start;
    long seen = 0;
    while (offset < end) {
      long from = offset;
      for (RecordBatch batch : fetches.batches(partition, from, batches == 1 ? 1 : FETCH_BYTES)) {
        if (!batch.isControlBatch()) {
          if (foreign.test(new Sample(batch))) {
            return true;
          } else if (++seen == batches) {
            return false;
          }
        }
        offset = batch.nextOffset();
      }
      if (offset == from) {
        // It has just been trimmed, or compaction has left nothing here.
        offset = Math.max(from + 1, fetches.start(partition));
      }
    }
    return false;
  }

  /** For a public topic. A damaged record of Tidemark's own still has its header. */
  public static boolean isOwn(ConsumerRecord<?, ?> record) {
    return hasPos(record.headers().toArray());
  }

  static boolean hasPos(Header[] headers) {
    return has(headers, Headers.POS.text());
  }

  private static boolean has(Header[] headers, String key) {
    return Stream.of(headers).anyMatch(header -> header.key().equals(key));
  }

  /** A batch has one writer, so its first record speaks for it. */
  private static boolean isForeign(RecordBatch batch) {
    boolean[] foreign = {false};
    StoredRecords.visit(
        batch,
        first -> {
          foreign[0] = !isTidemarks(first);
          return false;
        });
    return foreign[0];
  }

  private static boolean isTidemarks(StoredRecords.Stored record) {
    PackedBytes value = record.value();
    // A merger writes an empty value to staging to find the true leader, so that is Tidemark's too.
    return hasPos(record.headers())
        || (value == null
            ? has(record.headers(), THROTTLED)
            : value.length() == 0 || Envelope.isIntact(value));
  }
}
