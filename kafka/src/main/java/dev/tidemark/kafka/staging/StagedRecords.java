package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.ReplicaRace;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.kafka.protocol.connection.SingleRequests;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.mark.Staged;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Stores the records that hold chunks, each in the quickest of its shard's partitions, and fetches
 * them. Safe to share between threads.
 */
final class StagedRecords {
  /**
   * A broker that syncs each write takes a partition's batches one by one, and each that waits ties
   * up one of its eight request threads. Two keep the partition busy, and leave threads for the
   * output.
   */
  private static final int WRITES_PER_SHARD = 2;

  private final Map<Integer, Semaphore> turnsByShard = new ConcurrentHashMap<>();
  private final WriteTimes times = new WriteTimes(System::nanoTime);
  private final StagingChoices choices;
  private final BrokerClientPool brokerClients;
  private final Topics topics;

  StagedRecords(BrokerClientPool brokerClients, Topics topics) {
    this.brokerClients = brokerClients;
    this.topics = topics;
    choices = new StagingChoices(topics);
  }

  /** Takes a batch for each of some shards, and returns where each went, without a hash. */
  Map<Integer, Staged> store(Map<Integer, EncodedBatch> batches) {
    choices.count(batches.values().stream().mapToLong(batch -> batch.bytes().remaining()).sum());
    Map<Integer, Staged> stored = storeInQuickest(batches);
    Map<TopicPartition, EncodedBatch> left = new HashMap<>();
    batches.forEach((shard, batch) -> {
      if (!stored.containsKey(shard)) {
        left.put(ownPartition(shard), batch);
      }
    });
    if (!left.isEmpty()) {
      appendInTurn(left).forEach((at, offset) -> stored.put(at.partition(), staged(at, offset)));
    }
    return stored;
  }

  /** Empty if Kafka no longer has the record. While its brokers cannot be reached, it throws. */
  Optional<Slice> fetch(int shard, Staged staged) {
    List<Staged.Copy> copies = staged.copies();
    if (copies.size() > 1) {
      return brokerClients.use(client -> fetchUnreplicated(client, staged));
    }
    TopicPartition at = copies.isEmpty() ? ownPartition(shard) : partitionOf(copies.getFirst());
    long offset = copies.isEmpty() ? staged.offset() : copies.getFirst().offset();
    return brokerClients.use(client ->
        ReplicaRace.fetch(client, at, offset, record -> Bundles.holds(record, staged))
            .or(() -> fetchFromLeader(client, at, offset)));
  }

  /** Leaves out the shards that have no choice, and all if Kafka refuses a write. */
  private Map<Integer, Staged> storeInQuickest(Map<Integer, EncodedBatch> batches) {
    Map<TopicPartition, Integer> shards = new HashMap<>();
    Map<TopicPartition, WriteTimes.Write> writes = new HashMap<>();
    Map<TopicPartition, Deque<MemoryRecords>> queues = new HashMap<>();
    Map<Integer, Staged> stored = new HashMap<>();
    try {
      batches.forEach((shard, batch) -> {
        List<StagingPartition> open = choices.of(shard);
        if (!open.isEmpty()) {
          WriteTimes.Write write = times.begin(open);
          writes.put(write.partition(), write);
          shards.put(write.partition(), shard);
          queues.put(write.partition(), new ArrayDeque<>(List.of(batch.seal())));
        }
      });
      brokerClients
          .use(client ->
              new Appends(client, null, () -> createTopicsOf(writes.keySet()))
                  .offer(queues, (at, _) -> requireNonNull(writes.get(at)).end()))
          .forEach((at, outcome) ->
              stored.put(requireNonNull(shards.get(at)), staged(at, outcome.orThrow().offset())));
    } catch (RefusedWriteException refused) {
      // The shard's own partition may take it, and otherwise gives the refusal that counts.
      choices.forget();
    } catch (PipelineException e) {
      choices.forget();
      throw e;
    } finally {
      writes.values().forEach(WriteTimes.Write::end);
    }
    return stored;
  }

  private Map<TopicPartition, Long> appendInTurn(Map<TopicPartition, EncodedBatch> batches) {
    int shard = batches.keySet().iterator().next().partition();
    Semaphore turns =
        turnsByShard.computeIfAbsent(shard, _ -> new Semaphore(WRITES_PER_SHARD, true));
    try {
      turns.acquire();
    } catch (InterruptedException e) {
      throw PipelineException.of("stage a chunk", e);
    }
    try {
      return brokerClients.append(batches, topics::createFixed);
    } catch (RefusedWriteException e) {
      throw e.whileCopying();
    } finally {
      turns.release();
    }
  }

  /**
   * A lost chunk costs its table a fresh copy. A deposed leader lacks the latest ones and still
   * answers reads, but it can take no write, so a write finds the broker that is to be believed.
   */
  private Optional<Slice> fetchFromLeader(
      BrokerClient client, TopicPartition partition, long offset) {
    Runnable ifMissing = () -> createTopicsOf(Set.of(partition));
    Fetches fetches = new Fetches(client, ifMissing);
    Optional<Slice> found = fetches.at(partition, offset);
    if (found.isPresent()) {
      return found;
    }
    EncodedBatch nothing = EncodedBatch.of(Slice.utf8(""));
    new Appends(client, null, ifMissing).appendUnnumbered(Map.of(partition, nothing));
    return fetches.at(partition, offset);
  }

  /** Releases up to 0.8.0 could write a chunk to two partitions that had one replica each. */
  private Optional<Slice> fetchUnreplicated(BrokerClient client, Staged staged) {
    String topic = topics.names().chunks();
    Map<TopicPartition, Long> left = new LinkedHashMap<>();
    staged.copies().forEach(copy -> left.put(partitionOf(copy), copy.offset()));
    Retries retries =
        client
            .retries("read " + topic)
            .ifTopicIsMissing(() -> {
              if (!topics.exists(topic)) {
                left.clear();
              }
            });
    return SingleRequests.fetchAny(client, left, record -> Bundles.holds(record, staged), retries);
  }

  private void createTopicsOf(Set<TopicPartition> partitions) {
    topics.createFixed();
    if (partitions.stream().anyMatch(this::isFurther)) {
      choices.createTopic();
    }
  }

  private boolean isFurther(TopicPartition partition) {
    return partition.topic().equals(topics.names().chunks());
  }

  private Staged staged(TopicPartition at, long offset) {
    return isFurther(at)
        ? new Staged(-1, 0, List.of(new Staged.Copy(at.partition(), offset)))
        : new Staged(offset, 0);
  }

  private TopicPartition ownPartition(int shard) {
    return topics.names().partition(Topic.STAGING, shard);
  }

  private TopicPartition partitionOf(Staged.Copy copy) {
    return new TopicPartition(topics.names().chunks(), copy.partition());
  }
}
