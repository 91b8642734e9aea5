package dev.tidemark.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One consumer, and an admin client, since that consumer cannot see past open transactions. */
final class KafkaTopics implements Topics {
  private static final int CONFIRMATIONS = 4;
  private static final long CONFIRMATION_GAP_MILLIS = 1000;
  private static final int LEAST_PARTITION_FETCH_BYTES = 16 << 10;

  private final String pipeline;
  private final Map<String, Object> settings;
  private final Map<String, Object> consuming;
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private KafkaConsumer<byte[], byte[]> consumer;
  private int partitionFetchBytes = ConsumerConfig.DEFAULT_MAX_PARTITION_FETCH_BYTES;
  private Admin admin;
  private final WallClock clock = new WallClock();
  private final PollLimit pollLimit = new PollLimit();

  KafkaTopics(String pipeline, Map<String, Object> settings) {
    this.pipeline = pipeline;
    this.settings = settings;
    consuming = new HashMap<>(settings);
    // A partition that is resumed waits for the fetch under way.
    consuming.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 25);
    consuming.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
    consuming.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 8 << 20);
    consuming.remove(ConsumerConfig.GROUP_ID_CONFIG);
    consuming.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    consuming.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    consuming.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    consuming.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    consumer = newConsumer(partitionFetchBytes);
    try {
      admin = Admin.create(settings);
    } catch (RuntimeException e) {
      consumer.close();
      throw e;
    }
  }

  @Override
  public Identity identity() {
    String topic = pipeline + ".schemas";
    String progressTopic = pipeline + ".progress";
    followClock();
    DescribeTopicsResult both = admin.describeTopics(List.of(topic, progressTopic));
    TopicDescription schemas =
        description(both, topic)
            .orElseThrow(() ->
                new SubscriptionException(
                    "Kafka has no topic "
                        + topic
                        + "; check the pipeline's name, and that it has started"));
    TopicDescription progress = description(both, progressTopic).orElse(schemas);
    return new Identity(
        schemas.topicId().toString(),
        Math.min(schemas.partitions().size(), progress.partitions().size()),
        progress.topicId().toString());
  }

  private static Optional<TopicDescription> description(DescribeTopicsResult all, String topic) {
    try {
      return Optional.of(await(requireNonNull(all.topicNameValues().get(topic))));
    } catch (UnknownTopicOrPartitionException e) {
      return Optional.empty();
    }
  }

  @Override
  public void read(Map<TopicPartition, Long> offsets) {
    positions.putAll(offsets);
    // What a partition's share of the buffer cannot hold is dropped, and fetched again.
    int fitting =
        Math.max(
            LEAST_PARTITION_FETCH_BYTES,
            Integer.highestOneBit((int) (Feeds.BUFFER_BYTES / Math.max(1, positions.size()))));
    if (fitting < partitionFetchBytes) {
      replaceConsumer(fitting);
    } else {
      seek(offsets);
    }
  }

  /** The clients would put off every retry until the clock was where it had been. */
  private void followClock() {
    if (clock.wasSetBack()) {
      replaceConsumer(partitionFetchBytes);
      Admin former = admin;
      admin = Admin.create(settings);
      former.close(Duration.ZERO);
    }
  }

  private void replaceConsumer(int fetchBytes) {
    KafkaConsumer<byte[], byte[]> former = consumer;
    consumer = newConsumer(fetchBytes);
    partitionFetchBytes = fetchBytes;
    seek(positions);
    former.close();
  }

  private void seek(Map<TopicPartition, Long> offsets) {
    consumer.assign(positions.keySet());
    offsets.forEach(consumer::seek);
  }

  private KafkaConsumer<byte[], byte[]> newConsumer(int fetchBytes) {
    Map<String, Object> all = new HashMap<>(consuming);
    all.putIfAbsent(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, fetchBytes);
    return new KafkaConsumer<>(all, new ByteArrayDeserializer(), pollLimit);
  }

  @Override
  public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    followClock();
    return offsets(admin, partitions, OffsetSpec.latest());
  }

  /** An admin client keeps asking the leader that it knows, so each time a new one looks it up. */
  @Override
  public Map<TopicPartition, Long> confirmedEnds(Collection<TopicPartition> partitions) {
    Map<TopicPartition, Long> highest = new HashMap<>();
    for (int asked = 0; asked < CONFIRMATIONS; asked++) {
      try (Admin fresh = Admin.create(settings)) {
        Thread.sleep(asked == 0 ? 0 : CONFIRMATION_GAP_MILLIS);
        offsets(fresh, partitions, OffsetSpec.latest())
            .forEach((partition, end) -> highest.merge(partition, end, Math::max));
      } catch (InterruptedException e) {
        throw new InterruptException(e);
      }
    }
    return highest;
  }

  @Override
  public boolean endCommitted(Map<TopicPartition, Long> ends) {
    return LastRecords.areCommitted(consuming, ends);
  }

  @Override
  public void poll(Duration timeout, Set<TopicPartition> paused, Receiver receiver) {
    followClock();
    consumer.resume(consumer.paused().stream().filter(one -> !paused.contains(one)).toList());
    consumer.pause(paused);
    pollLimit.renew();
    try {
      ConsumerRecords<byte[], byte[]> records = WallClock.poll(consumer, timeout);
      records.nextOffsets().forEach((partition, next) -> positions.put(partition, next.offset()));
      records
          .nextOffsets()
          .forEach((partition, next) ->
              receiver.records(partition, records.records(partition), next.offset()));
    } catch (OffsetOutOfRangeException e) {
      offsets(admin, e.partitions(), OffsetSpec.earliest())
          .forEach((partition, start) -> {
            consumer.seek(partition, start);
            positions.put(partition, start);
            receiver.trimmed(partition, start);
          });
    }
  }

  @Override
  public void close() {
    try {
      consumer.close();
    } finally {
      admin.close();
    }
  }

  private static Map<TopicPartition, Long> offsets(
      Admin admin, Collection<TopicPartition> partitions, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    partitions.forEach(partition -> asked.put(partition, which));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    ListOffsetsResult answers = admin.listOffsets(asked);
    for (TopicPartition partition : asked.keySet()) {
      try {
        offsets.put(partition, await(answers.partitionResult(partition)).offset());
      } catch (UnknownTopicOrPartitionException e) {
        // Whether its records are missed depends on the lanes' reports.
      }
    }
    return offsets;
  }

  private static <T> T await(KafkaFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
    }
  }
}
