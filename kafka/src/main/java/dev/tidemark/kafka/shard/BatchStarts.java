package dev.tidemark.kafka.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Offsets at which a partition may be trimmed: those where one of Kafka's batches begins.
 *
 * <p>A deposed leader can hold records that it never replicated. Once the new leader has trimmed
 * past the change of leader, Kafka 4.4 drops only those above the trim, and fetches from there. If
 * that lies inside a batch, the replica fails to append it, and stays out of sync until the next
 * change of leader.
 *
 * <p>A consumer does not show batches, but the records of one have the same time.
 */
final class BatchStarts {
  /** One start is kept for each such stretch, as a window can hold trimming up for hours. */
  private static final long STRETCH_MILLIS = 1000;

  private final Deque<Long> starts = new ArrayDeque<>();
  private @Nullable Long stretch;
  private long floor;

  /** Call it for each record, in order. */
  void saw(ConsumerRecord<?, ?> record) {
    long now = record.timestamp() / STRETCH_MILLIS;
    if (stretch != null && stretch != now) {
      starts.add(record.offset());
    }
    stretch = now;
  }

  /** The last start at or below this offset, or else zero. It forgets earlier ones. */
  long floor(long offset) {
    while (!starts.isEmpty() && starts.getFirst() <= offset) {
      floor = starts.removeFirst();
    }
    return floor <= offset ? floor : 0;
  }
}
