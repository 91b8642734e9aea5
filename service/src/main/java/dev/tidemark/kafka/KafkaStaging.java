package dev.tidemark.kafka;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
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
final class KafkaStaging implements StagingWriter {
  /**
   * A broker writes a partition's batches one by one, and each that waits ties up one of its eight
   * request threads. Two keep the partition busy, and leave threads for the output.
   */
  private static final int WRITES_PER_SHARD = 2;

  private final Map<Integer, Semaphore> writes = new ConcurrentHashMap<>();
  private final Links links;
  private final Topics topics;

  KafkaStaging(Links links, Topics topics) {
    this.links = links;
    Bounds.links = links;
    this.topics = topics;
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    if (Bounds.DIRECT && !lanes.getFirst().isEmpty()) {
      long number = Bounds.OFFSETS.incrementAndGet();
      Bounds.CHUNKS.put(number, lanes.getFirst());
      return List.of(new Staged(0, number));
    }
    Map<TopicPartition, MemoryRecords> batches = new HashMap<>();
    long[] hashes = new long[lanes.size()];
    for (int lane = 0; lane < lanes.size(); lane++) {
      if (!lanes.get(lane).isEmpty()) {
        Slice record = Slice.of(StagingCodec.encode(lanes.get(lane)));
        hashes[lane] = StagingCodec.hash(record);
        if (Bounds.REFER) {
          Bounds.CHUNKS.put(hashes[lane], lanes.get(lane));
        }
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
  Optional<List<Segment>> load(int shard, Staged staged) {
    if (staged.equals(Staged.NOTHING)) {
      return Optional.of(List.of());
    }
    if (Bounds.DIRECT || Bounds.REFER) {
      return Optional.ofNullable(Bounds.CHUNKS.get(staged.hash())).map(rows -> {
        Bounds.CHUNKS.remove(staged.hash());
        return rows;
      });
    }
    try {
      return links
          .use(link ->
              new Fetches(link, topics::createFixed).from(partition(shard), staged.offset(), 1))
          .stream()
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
    } finally {
      turns.release();
    }
  }

  private TopicPartition partition(int shard) {
    return topics.names().partition(Topic.STAGING, shard);
  }
}
