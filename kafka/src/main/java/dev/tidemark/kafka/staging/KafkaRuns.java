package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.mark.RunAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Keeps scans' runs in the topic {@code _runs}, one block per batch so that each is fetched alone.
 */
public final class KafkaRuns implements RunStore {
  private static final int PARTITIONS_PER_SHARD = 4;

  static final Map<String, String> SETTINGS =
      Map.of(
          TopicConfig.SEGMENT_BYTES_CONFIG,
          String.valueOf(Topic.STAGING.segmentBytes()),
          TopicConfig.FILE_DELETE_DELAY_MS_CONFIG,
          "5000");

  private final RunIndexCache indexes = new RunIndexCache(Runtime.getRuntime().maxMemory() / 256);
  private final Clients clients;
  private final Topics topics;
  private final String topic;
  private boolean created;

  public KafkaRuns(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
    topic = topics.names().runs();
  }

  /** How many partitions a shard has in each topic of staging that is made on demand. */
  public static Map<String, Integer> partitionsPerShard(TopicNames names) {
    return Map.of(
        names.runs(), PARTITIONS_PER_SHARD, names.chunks(), StagingChoices.PARTITIONS_PER_SHARD);
  }

  /** That also corrects the settings of a topic that exists. */
  private synchronized void createOnce() {
    if (!created) {
      create();
      created = true;
    }
  }

  private void create() {
    topics.create(topic, topics.shards() * PARTITIONS_PER_SHARD, SETTINGS);
  }

  @Override
  public List<RunAddress> put(int shard, int spread, List<byte[]> blocks) {
    List<RunAddress> addresses = new ArrayList<>();
    for (int first = 0; first < blocks.size(); first += PARTITIONS_PER_SHARD) {
      int end = Math.min(blocks.size(), first + PARTITIONS_PER_SHARD);
      Map<TopicPartition, EncodedBatch> batches = new HashMap<>();
      for (int index = first; index < end; index++) {
        batches.put(partition(shard, spread + index), EncodedBatch.of(Slice.of(blocks.get(index))));
      }
      Map<TopicPartition, Long> offsets = append(batches);
      for (int index = first; index < end; index++) {
        TopicPartition partition = partition(shard, spread + index);
        long hash = StagingCodec.hash(Slice.of(blocks.get(index)));
        addresses.add(
            new RunAddress(partition.partition(), requireNonNull(offsets.get(partition)), hash));
      }
    }
    return addresses;
  }

  /**
   * The reader's connection is idle meanwhile, so later blocks are sealed as the first are sent.
   */
  @Override
  public List<RunAddress> put(
      int shard, int spread, List<Slice> contents, Function<Slice, byte[]> seal) {
    List<CompletableFuture<byte[]>> blocks =
        contents.stream()
            .map(one -> CompletableFuture.supplyAsync(() -> seal.apply(one), clients.encoders()))
            .toList();
    List<RunAddress> addresses = new ArrayList<>();
    for (var round : blocks.stream().gather(Gatherers.windowFixed(PARTITIONS_PER_SHARD)).toList()) {
      addresses.addAll(put(shard, spread, round.stream().map(CompletableFuture::join).toList()));
    }
    return addresses;
  }

  @Override
  public Optional<byte[]> get(RunAddress address) {
    TopicPartition partition = new TopicPartition(topic, address.partition());
    return block(clients, partition, address.offset(), this::create)
        .filter(block -> StagingCodec.hash(block) == address.hash())
        .map(Slice::toArray);
  }

  @Override
  public Optional<byte[]> getIndex(RunAddress address) {
    return indexes.get(address, this::get);
  }

  /**
   * Empty if it is gone or damaged. A deposed leader lacks the latest blocks and still answers, so
   * the leader is confirmed before a block counts as gone.
   */
  static Optional<Slice> block(
      Clients clients, TopicPartition partition, long offset, Runnable createTopic) {
    try {
      return clients
          .brokerClients()
          .use(client -> {
            Fetches fetches = new Fetches(client, createTopic);
            return fetches
                .at(partition, offset)
                .or(() -> {
                  client.confirmLeaders(List.of(partition));
                  return fetches.at(partition, offset);
                });
          });
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  /** It also makes the topic, which a write would first wait seconds to hear of. */
  @Override
  public CompletableFuture<Map<Integer, Long>> ends(int shard) {
    return CompletableFuture.supplyAsync(() -> listEnds(shard), Thread::startVirtualThread);
  }

  private Map<Integer, Long> listEnds(int shard) {
    createOnce();
    Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
    for (int index = 0; index < PARTITIONS_PER_SHARD; index++) {
      wanted.put(partition(shard, index), OffsetSpec.latest());
    }
    Map<Integer, Long> ends = new HashMap<>();
    Futures.await("find the end of " + topic, clients.admin().listOffsets(wanted).all())
        .forEach((partition, end) -> ends.put(partition.partition(), end.offset()));
    return ends;
  }

  @Override
  public void trim(Map<Integer, Long> ends) {
    Map<TopicPartition, Long> below = new HashMap<>();
    ends.forEach((partition, offset) -> below.put(new TopicPartition(topic, partition), offset));
    topics.trim(below);
  }

  private Map<TopicPartition, Long> append(Map<TopicPartition, EncodedBatch> batches) {
    try {
      return clients.brokerClients().append(batches, this::create);
    } catch (RefusedWriteException e) {
      throw e.whileCopying();
    }
  }

  private TopicPartition partition(int shard, int spread) {
    return new TopicPartition(topic, shard * PARTITIONS_PER_SHARD + spread % PARTITIONS_PER_SHARD);
  }
}
