package dev.tidemark.kafka.staging;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.RefusedWriteException;
import dev.tidemark.kafka.batch.EncodedBatch;
import dev.tidemark.kafka.connection.Appends;
import dev.tidemark.kafka.connection.Fetches;
import dev.tidemark.kafka.connection.Link;
import dev.tidemark.kafka.connection.Links;
import dev.tidemark.kafka.topics.Topic;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.row.Segment;
import dev.tidemark.staging.Staged;
import dev.tidemark.staging.StagingCodec;
import dev.tidemark.staging.StagingWriter;
import dev.tidemark.table.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Staging: one record for each lane of a chunk, in the partition of the lane's shard. */
public final class KafkaStaging implements StagingWriter {
  /**
   * A broker writes a partition's batches one by one, and each that waits ties up one of its eight
   * request threads. Two keep the partition busy, and leave threads for the output.
   */
  private static final int WRITES_PER_SHARD = 2;

  private final Map<Integer, Semaphore> writes = new ConcurrentHashMap<>();
  private final Links links;
  private final Topics topics;

  public KafkaStaging(Links links, Topics topics) {
    this.links = links;
    this.topics = topics;
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    Map<TopicPartition, MemoryRecords> batches = new HashMap<>();
    long[] hashes = new long[lanes.size()];
    for (int lane = 0; lane < lanes.size(); lane++) {
      if (!lanes.get(lane).isEmpty()) {
        Slice record = Slice.of(StagingCodec.encode(lanes.get(lane)));
        hashes[lane] = StagingCodec.hash(record);
        batches.put(partition(placement.shards().get(lane)), EncodedBatch.of(record).seal());
      }
    }
    Map<TopicPartition, Long> offsets = append(placement.shards().getFirst(), batches);
    List<Staged> staged = new ArrayList<>();
    for (int lane = 0; lane < lanes.size(); lane++) {
      Long offset = offsets.get(partition(placement.shards().get(lane)));
      staged.add(offset == null ? Staged.NOTHING : new Staged(offset, hashes[lane]));
    }
    return staged;
  }

  /** As {@link StagingReader#fetch}. In a topic made anew the hash tells another chunk apart. */
  public Optional<List<Segment>> load(int shard, Staged staged) {
    if (staged.equals(Staged.NOTHING)) {
      return Optional.of(List.of());
    }
    try {
      return links.use(link -> fetch(link, partition(shard), staged.offset())).stream()
          .findFirst()
          .map(Fetches.Fetched::value)
          .filter(record -> StagingCodec.hash(record) == staged.hash())
          .map(StagingCodec::decode);
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  private Map<TopicPartition, Long> append(int shard, Map<TopicPartition, MemoryRecords> batches) {
    Semaphore turns = writes.computeIfAbsent(shard, _ -> new Semaphore(WRITES_PER_SHARD, true));
    try {
      turns.acquire();
    } catch (InterruptedException e) {
      throw PipelineException.of("stage a chunk", e);
    }
    try {
      return links.use(link -> new Appends(link, null, topics::createFixed).append(batches));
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
  private List<Fetches.Fetched> fetch(Link link, TopicPartition partition, long offset) {
    Fetches fetches = new Fetches(link, topics::createFixed);
    List<Fetches.Fetched> found = fetches.from(partition, offset, 1);
    if (!found.isEmpty()) {
      return found;
    }
    MemoryRecords nothing = EncodedBatch.of(Slice.utf8("")).seal();
    new Appends(link, null, topics::createFixed).append(Map.of(partition, nothing));
    return fetches.from(partition, offset, 1);
  }

  private TopicPartition partition(int shard) {
    return topics.names().partition(Topic.STAGING, shard);
  }
}
