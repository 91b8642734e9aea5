package dev.tidemark.checker.consumer;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Asks Kafka where partitions end. */
final class TopicEnds {
  private TopicEnds() {}

  /** The ends lie beyond open transactions, which a committed reader therefore waits for. */
  static Map<TopicPartition, Long> of(
      Map<String, Object> connection, Predicate<String> topics, Predicate<TopicPartition> share)
      throws IOException {
    Admin admin = Admin.create(connection);
    try {
      List<String> names = admin.listTopics().names().get().stream().filter(topics).toList();
      Map<TopicPartition, OffsetSpec> request = new HashMap<>();
      for (var topic : admin.describeTopics(names).allTopicNames().get().values()) {
        for (var partition : topic.partitions()) {
          request.put(new TopicPartition(topic.name(), partition.partition()), OffsetSpec.latest());
        }
      }
      request.keySet().removeIf(share.negate());
      Map<TopicPartition, Long> ends = new HashMap<>();
      admin.listOffsets(request).all().get().forEach((at, end) -> ends.put(at, end.offset()));
      return ends;
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    } finally {
      admin.close(Duration.ZERO);
    }
  }
}
