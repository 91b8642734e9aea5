package dev.tidemark.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Tells whether partitions' last records are committed. A consumer is shown no markers. */
final class LastRecords {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(50);

  private LastRecords() {}

  /** False as well if that does not show soon, as while a transaction is open. */
  static boolean areCommitted(Map<String, Object> settings, Map<TopicPartition, Long> ends) {
    Map<TopicPartition, Long> last = new HashMap<>();
    try (KafkaConsumer<byte[], byte[]> all = open(settings, "read_uncommitted")) {
      Map<TopicPartition, Long> starts = new HashMap<>(all.beginningOffsets(ends.keySet()));
      // Any number of markers can follow the last record.
      for (long back = 2; !starts.isEmpty(); back *= 2) {
        Map<TopicPartition, Long> from = new HashMap<>(starts);
        for (Map.Entry<TopicPartition, Long> one : from.entrySet()) {
          one.setValue(Math.max(one.getValue(), ends.getOrDefault(one.getKey(), 0L) - back));
        }
        Optional<Map<TopicPartition, Long>> found = lastBetween(all, from, ends);
        if (found.isEmpty()) {
          return false;
        }
        last.putAll(found.get());
        starts.keySet().removeAll(last.keySet());
        starts.entrySet().removeAll(from.entrySet());
      }
    }

    try (KafkaConsumer<byte[], byte[]> committed = open(settings, "read_committed")) {
      return lastBetween(committed, last, ends).equals(Optional.of(last));
    }
  }

  /** The offset of the last record in each range that has one. Empty if reading stalls. */
  private static Optional<Map<TopicPartition, Long>> lastBetween(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Long> from,
      Map<TopicPartition, Long> ends) {
    Map<TopicPartition, Long> last = new HashMap<>();
    Map<TopicPartition, Long> left = new HashMap<>(ends);
    left.keySet().retainAll(from.keySet());
    consumer.assign(from.keySet());
    from.forEach(consumer::seek);

    long movedNanos = System.nanoTime();
    while (System.nanoTime() - movedNanos < PATIENCE.toNanos()) {
      if (left.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue())) {
        consumer.assign(left.keySet());
        movedNanos = System.nanoTime();
      }
      if (left.isEmpty()) {
        return Optional.of(last);
      }
      for (ConsumerRecord<byte[], byte[]> record : WallClock.poll(consumer, POLL)) {
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        if (record.offset() < ends.getOrDefault(partition, 0L)) {
          last.put(partition, record.offset());
        }
      }
    }
    return Optional.empty();
  }

  private static KafkaConsumer<byte[], byte[]> open(Map<String, Object> settings, String level) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, level);
    all.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    all.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (key, id) -> id + "-" + level);
    return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
