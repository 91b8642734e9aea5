package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.ColumnPacker;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Staging: the lanes of a chunk that belong to one shard are kept in one record, for that shard.
 */
public final class KafkaStaging implements StagingWriter {
  private record Part(int shard, long hash, List<Segment> rows) {}

  private final Bundles bundles = new Bundles();
  private final RecentChunks recent =
      new RecentChunks(Runtime.getRuntime().maxMemory() / 32, System::nanoTime);
  private final StagedRecords records;

  public KafkaStaging(BrokerClientPool brokerClients, Topics topics) {
    records = new StagedRecords(brokerClients, topics);
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    return stage(List.of(new Rows(placement, lanes))).getFirst();
  }

  @Override
  public List<List<Staged>> stage(List<Rows> chunks) {
    long salt = ThreadLocalRandom.current().nextLong();
    Map<Integer, List<Slice>> parts = new HashMap<>();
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
                  chunk.placement().shards().get(lane),
                  StagingCodec.hash(bytes),
                  chunk.lanes().get(lane));
          parts.computeIfAbsent(part.shard(), _ -> new ArrayList<>()).add(bytes);
        }
        encoded.getLast().add(part);
      }
    }
    Map<Integer, EncodedBatch> batches = new HashMap<>();
    parts.forEach((shard, some) -> batches.put(shard, EncodedBatch.of(Bundles.join(some))));
    parts.clear();
    Map<Integer, Staged> stored = records.store(batches);
    return encoded.stream()
        .map(lanes -> lanes.stream().map(part -> staged(part, stored)).toList())
        .toList();
  }

  /** Call often while this node merges the shard, so that even a copy's first chunks are kept. */
  public void keepChunksFor(int shard) {
    recent.wantedBy(shard);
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
              bundles
                  .find(shard, staged, () -> records.fetch(shard, staged))
                  .map(StagingCodec::decode));
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  private Staged staged(@Nullable Part part, Map<Integer, Staged> stored) {
    if (part == null) {
      return Staged.NOTHING;
    }
    Staged staged = requireNonNull(stored.get(part.shard())).withHash(part.hash());
    recent.offer(part.shard(), staged, part.rows());
    return staged;
  }
}
