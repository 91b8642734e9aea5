package dev.tidemark.examples;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Reads events topics from saved {@link Places}, and says so wherever it cannot go on from them:
 * the records have expired, or the topic was deleted and made again.
 */
final class EventsReader implements AutoCloseable {
  /** {@code incomplete} are the partitions that may have lost records which were never read. */
  record Fetch(ConsumerRecords<String, String> records, List<TopicPartition> incomplete) {}

  private final List<String> topics;
  private final Places places;
  private final Admin admin;
  private final Consumer<String, String> consumer;

  EventsReader(String bootstrap, List<String> topics, Places places) {
    this.topics = topics;
    this.places = places;
    // It waits for a Kafka that is down.
    admin =
        Admin.create(
            Map.of("bootstrap.servers", bootstrap, "default.api.timeout.ms", Integer.MAX_VALUE));
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "allow.auto.create.topics",
            false);
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  /** Moves the places past what it returns. */
  Fetch poll() throws InterruptedException, ExecutionException {
    ConsumerRecords<String, String> records = ConsumerRecords.empty();
    Set<TopicPartition> outOfRange = Set.of();
    try {
      records = consumer.assignment().isEmpty() ? records : consumer.poll(Duration.ofSeconds(1));
    } catch (OffsetOutOfRangeException e) {
      outOfRange = e.partitions();
    }

    // Only a look after the fetch shows that the records came from the topics of the places.
    Set<TopicPartition> all = new HashSet<>();
    List<TopicPartition> incomplete = new ArrayList<>();
    for (TopicDescription topic : describe()) {
      for (int index = 0; index < topic.partitions().size(); index++) {
        TopicPartition partition = new TopicPartition(topic.name(), index);
        all.add(partition);
        if (places.startOverIfRemade(partition, topic.topicId())) {
          incomplete.add(partition);
        } else if (outOfRange.contains(partition)) {
          places.skipTo(
              partition, consumer.beginningOffsets(Set.of(partition)).getOrDefault(partition, 0L));
          incomplete.add(partition);
        }
      }
    }

    // A topic that tables share gets more partitions when the pipeline gets more shards.
    if (!incomplete.isEmpty() || !all.equals(consumer.assignment())) {
      consumer.assign(all);
      all.forEach(partition -> consumer.seek(partition, places.offset(partition)));
      return new Fetch(ConsumerRecords.empty(), incomplete);
    }
    // These lie beyond a commit's marker too, whose expiry would otherwise pass for a loss.
    records.nextOffsets().forEach((partition, next) -> places.reach(partition, next.offset()));
    return new Fetch(records, incomplete);
  }

  private List<TopicDescription> describe() throws InterruptedException, ExecutionException {
    try {
      return List.copyOf(admin.describeTopics(topics).allTopicNames().get().values());
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        throw new IllegalArgumentException(
            "there is no topic for one of " + topics + "; see tidemark status", e);
      }
      throw e;
    }
  }

  @Override
  public void close() {
    consumer.close();
    admin.close();
  }
}
