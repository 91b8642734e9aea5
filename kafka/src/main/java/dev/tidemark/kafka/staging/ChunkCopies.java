package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.kafka.protocol.connection.SingleRequests;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.mark.Staged;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages a chunk by writing it to two brokers, in partitions that have one replica each. Safe to
 * share between threads.
 *
 * <p>A stock broker fetches from each other broker over one narrow connection, and that bounds a
 * whole copy. Staged chunks would take two fifths of it from the output. Two copies are what Kafka
 * itself vouches for when it acknowledges a write with {@code min.insync.replicas = 2}, and a chunk
 * is needed for seconds. Whenever this way is closed, the caller uses the replicated topic.
 *
 * <p>It is off by default, as nothing makes a lost copy again, and a chunk can wait for as long as
 * no node runs. Turn it on for a large copy during which no broker is replaced. journal/staging.md
 * has the gain.
 */
final class ChunkCopies {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkCopies.class);

  /** Two of them are left while a broker is down. */
  static final int PARTITIONS_PER_SHARD = 3;

  /** So a small pipeline never gets the topic, and one that is refused it seldom asks. */
  private static final long TRY_AFTER_BYTES = 8 << 20;

  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final String topic;
  private final AtomicLong declinedBytes = new AtomicLong();
  private final AtomicBoolean opening = new AtomicBoolean();
  private volatile boolean open;

  ChunkCopies(BrokerClientPool brokerClients, Topics topics) {
    this.brokerClients = brokerClients;
    this.topics = topics;
    topic = topics.names().chunks();
  }

  /**
   * Takes a batch for each of some shards, and returns the copies of those that two brokers have
   * stored. Any other copy that was stored is trimmed later.
   */
  Map<Integer, List<Staged.Copy>> write(Map<Integer, EncodedBatch> batches) {
    if (!open) {
      long bytes = batches.values().stream().mapToLong(batch -> batch.bytes().remaining()).sum();
      if (declinedBytes.addAndGet(bytes) >= TRY_AFTER_BYTES && opening.compareAndSet(false, true)) {
        Thread.ofPlatform().name("chunk-topic").daemon().start(this::prepare);
      }
      return Map.of();
    }
    Map<Integer, List<Staged.Copy>> copies =
        brokerClients.use(brokerClient -> write(brokerClient, batches));
    if (copies.size() < batches.size()) {
      open = false;
    }
    return copies;
  }

  /**
   * Empty if every copy is gone for good. While one that may be intact cannot be reached, it waits
   * and then throws, as a loss can cost the table a fresh copy.
   */
  Optional<Slice> read(List<Staged.Copy> copies, Predicate<Slice> isIntact) {
    return brokerClients.use(brokerClient -> {
      Map<TopicPartition, Long> left = new LinkedHashMap<>();
      copies.forEach(copy -> left.put(new TopicPartition(topic, copy.partition()), copy.offset()));
      Retries retries =
          brokerClient.retries("read " + topic).ifTopicIsMissing(() -> forgetIfDeleted(left));
      return SingleRequests.fetchAny(brokerClient, left, isIntact, retries);
    });
  }

  private void forgetIfDeleted(Map<TopicPartition, Long> copies) {
    if (!topics.exists(topic)) {
      copies.clear();
    }
  }

  private void prepare() {
    try {
      // A chunk has its second copy in place of a flush.
      Map<String, String> settings = new HashMap<>(KafkaRuns.SETTINGS);
      settings.put(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, String.valueOf(Long.MAX_VALUE));
      open = topics.createUnreplicated(topic, topics.shards() * PARTITIONS_PER_SHARD, settings);
    } catch (PipelineException e) {
      LOG.debug("Chunks go on being staged in the replicated topic", e);
    } finally {
      declinedBytes.set(0);
      opening.set(false);
    }
  }

  /** A client may not have heard of the topic yet, or of a broker's loss, so it tries twice. */
  private Map<Integer, List<Staged.Copy>> write(
      BrokerClient brokerClient, Map<Integer, EncodedBatch> batches) {
    Map<Integer, List<Staged.Copy>> copies = new HashMap<>();
    Map<Integer, EncodedBatch> left = new HashMap<>(batches);
    for (int attempt = 0; attempt < 2 && !left.isEmpty(); attempt++) {
      copies.putAll(writeOnce(brokerClient, left));
      left.keySet().removeAll(copies.keySet());
      if (!left.isEmpty()) {
        brokerClient.refresh();
      }
    }
    return copies;
  }

  /** All shards share one request to each broker. */
  private Map<Integer, List<Staged.Copy>> writeOnce(
      BrokerClient brokerClient, Map<Integer, EncodedBatch> batches) {
    Map<Node, Map<TopicPartition, MemoryRecords>> requests = new HashMap<>();
    batches.forEach((shard, batch) -> {
      MemoryRecords sealed = batch.seal();
      pair(brokerClient, shard)
          .forEach((at, leader) ->
              requests.computeIfAbsent(leader, _ -> new HashMap<>()).put(at, sealed));
    });
    Map<Integer, List<Staged.Copy>> copies = new HashMap<>();
    SingleRequests.produce(brokerClient, requests)
        .forEach((at, offset) ->
            copies
                .computeIfAbsent(at.partition() / PARTITIONS_PER_SHARD, _ -> new ArrayList<>())
                .add(new Staged.Copy(at.partition(), offset)));
    copies.values().removeIf(stored -> stored.size() < 2);
    // A merger reads the first copy in the list, so shuffling spreads its reads over the brokers.
    copies.values().forEach(Collections::shuffle);
    return copies;
  }

  /** Two of the shard's partitions on different brokers, and racks if it can be; or else none. */
  private Map<TopicPartition, Node> pair(BrokerClient brokerClient, int shard) {
    Map<TopicPartition, Node> leaders =
        brokerClient.leaders(
            IntStream.range(0, PARTITIONS_PER_SHARD)
                .mapToObj(index -> new TopicPartition(topic, shard * PARTITIONS_PER_SHARD + index))
                .toList());
    List<TopicPartition> led = new ArrayList<>(leaders.keySet());
    Collections.shuffle(led);
    Map<TopicPartition, Node> pair = new HashMap<>();
    if (!led.isEmpty()) {
      Node first = requireNonNull(leaders.get(led.getFirst()));
      led.stream()
          .map(partition -> Map.entry(partition, requireNonNull(leaders.get(partition))))
          .filter(other -> other.getValue().id() != first.id())
          .min(Comparator.comparing(other -> Objects.equals(other.getValue().rack(), first.rack())))
          .ifPresent(second -> {
            pair.put(led.getFirst(), first);
            pair.put(second.getKey(), second.getValue());
          });
    }
    return pair;
  }
}
