package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.ColumnPacker;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Staging: each lane of a chunk is kept for the lane's shard, as {@link ChunkCopies} if it can be,
 * and else in the shard's replicated partition.
 */
public final class KafkaStaging implements StagingWriter {
  /**
   * A broker writes a partition's batches one by one, and each that waits ties up one of its eight
   * request threads. Two keep the partition busy, and leave threads for the output.
   */
  private static final int WRITES_PER_SHARD = 2;

  private record Part(TopicPartition partition, long hash, List<Segment> rows) {}

  private final Bundles bundles = new Bundles();
  private final Map<Integer, Semaphore> writes = new ConcurrentHashMap<>();
  private final RecentChunks recent =
      new RecentChunks(Runtime.getRuntime().maxMemory() / 32, System::nanoTime);
  private final ChunkCopies copies;
  private final BrokerClientPool brokerClients;
  private final Topics topics;

  public KafkaStaging(BrokerClientPool brokerClients, Topics topics) {
    this.brokerClients = brokerClients;
    this.topics = topics;
    copies = new ChunkCopies(brokerClients, topics);
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    return stage(List.of(new Rows(placement, lanes))).getFirst();
  }

  @Override
  public List<List<Staged>> stage(List<Rows> chunks) {
    long salt = ThreadLocalRandom.current().nextLong();
    Map<TopicPartition, List<Slice>> parts = new HashMap<>();
    List<List<@Nullable Part>> encoded = new ArrayList<>();
    for (Rows chunk : chunks) {
      encoded.add(new ArrayList<>());
      ColumnPacker packer = new ColumnPacker();
      for (int lane = 0; lane < chunk.lanes().size(); lane++) {
        Part part = null;
        if (!chunk.lanes().get(lane).isEmpty()) {
          Slice bytes = Slice.of(StagingCodec.encode(chunk.lanes().get(lane), salt, packer));
          part =
              new Part(
                  partition(chunk.placement().shards().get(lane)),
                  StagingCodec.hash(bytes),
                  chunk.lanes().get(lane));
          parts.computeIfAbsent(part.partition(), _ -> new ArrayList<>()).add(bytes);
        }
        encoded.getLast().add(part);
      }
    }
    Map<TopicPartition, EncodedBatch> batches = new HashMap<>();
    parts.forEach((partition, some) -> batches.put(partition, EncodedBatch.of(Bundles.join(some))));
    parts.clear();
    Map<TopicPartition, Staged> records = store(batches);
    return encoded.stream()
        .map(lanes -> lanes.stream().map(part -> staged(part, records)).toList())
        .toList();
  }

  /** As {@link StagingReader#fetch}. In a topic made anew the hash tells another chunk apart. */
  public Optional<List<Segment>> load(int shard, Staged staged) {
    if (staged.equals(Staged.NOTHING)) {
      return Optional.of(List.of());
    }
    try {
      return recent
          .take(shard, staged)
          .or(() ->
              bundles.find(shard, staged, () -> fetch(shard, staged)).map(StagingCodec::decode));
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  private Staged staged(@Nullable Part part, Map<TopicPartition, Staged> records) {
    if (part == null) {
      return Staged.NOTHING;
    }
    Staged staged = requireNonNull(records.get(part.partition())).withHash(part.hash());
    recent.offer(part.partition().partition(), staged, part.rows());
    return staged;
  }

  /** Where each batch went, without a hash. */
  private Map<TopicPartition, Staged> store(Map<TopicPartition, EncodedBatch> batches) {
    Map<TopicPartition, Staged> records = new HashMap<>();
    Map<TopicPartition, EncodedBatch> left = new HashMap<>();
    Map<Integer, EncodedBatch> byShard = new HashMap<>();
    batches.forEach((partition, batch) -> byShard.put(partition.partition(), batch));
    Map<Integer, List<Staged.Copy>> copied = copies.write(byShard);
    batches.forEach((partition, batch) -> {
      List<Staged.Copy> written = copied.get(partition.partition());
      if (written == null) {
        left.put(partition, batch);
      } else {
        records.put(partition, new Staged(-1, 0, List.copyOf(written)));
      }
    });
    if (!left.isEmpty()) {
      append(left.keySet().iterator().next().partition(), left)
          .forEach((partition, offset) -> records.put(partition, new Staged(offset, 0)));
    }
    return records;
  }

  private Optional<Slice> fetch(int shard, Staged staged) {
    if (!staged.copies().isEmpty()) {
      return copies.read(staged.copies(), record -> Bundles.holds(record, staged));
    }
    return brokerClients.use(client -> fetch(client, partition(shard), staged.offset()));
  }

  private Map<TopicPartition, Long> append(int shard, Map<TopicPartition, EncodedBatch> batches) {
    Semaphore turns = writes.computeIfAbsent(shard, _ -> new Semaphore(WRITES_PER_SHARD, true));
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
  private Optional<Slice> fetch(BrokerClient brokerClient, TopicPartition partition, long offset) {
    Fetches fetches = new Fetches(brokerClient, topics::createFixed);
    Optional<Slice> found = fetches.at(partition, offset);
    if (found.isPresent()) {
      return found;
    }
    EncodedBatch nothing = EncodedBatch.of(Slice.utf8(""));
    new Appends(brokerClient, null, topics::createFixed)
        .appendUnnumbered(Map.of(partition, nothing));
    return fetches.at(partition, offset);
  }

  private TopicPartition partition(int shard) {
    return topics.names().partition(Topic.STAGING, shard);
  }
}
