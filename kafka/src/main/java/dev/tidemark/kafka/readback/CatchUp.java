package dev.tidemark.kafka.readback;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells when a consumer has read what its partitions held, though they are trimmed meanwhile.
 * Progress keeps only a few seconds of reports, so an end that was taken before the start may lie
 * below it, and be reached with nothing read.
 */
final class CatchUp {
  private final Consumer<?, ?> consumer;
  private final Map<TopicPartition, Long> ends = new HashMap<>();
  private boolean isDone;

  CatchUp(Consumer<?, ?> consumer) {
    this.consumer = consumer;
  }

  /** Goes to the oldest records of these partitions. */
  void rewind(Collection<TopicPartition> partitions) {
    consumer.seekToBeginning(partitions);
    if (!isDone) {
      // A seek only takes effect when the position is asked for.
      partitions.forEach(consumer::position);
      ends.putAll(consumer.endOffsets(partitions));
    }
  }

  /** Once true, it stays so. */
  boolean isDone() {
    ends.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
    isDone = ends.isEmpty();
    return isDone;
  }
}
