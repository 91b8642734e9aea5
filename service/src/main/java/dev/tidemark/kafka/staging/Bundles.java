package dev.tidemark.kafka.staging;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.staging.Staged;
import dev.tidemark.staging.StagingCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Chunks that are staged together share a record, and their hashes tell them apart. A merger wants
 * them one after another, so each shard's latest such record is fetched only once.
 *
 * <pre>
 * record = chunk | zero byte, which begins no chunk | (varint length | chunk)*
 * </pre>
 */
final class Bundles {
  private record Place(int shard, long offset) {}

  private final Map<Integer, Map<Staged, Slice>> latest = new ConcurrentHashMap<>();
  private final Map<Place, CompletableFuture<Void>> fetching = new ConcurrentHashMap<>();

  static Slice join(List<Slice> chunks) {
    if (chunks.size() == 1) {
      return chunks.getFirst();
    }
    ByteWriter record = new ByteWriter(1 + chunks.stream().mapToInt(one -> one.length() + 5).sum());
    record.writeByte(0);
    for (Slice chunk : chunks) {
      record.writeVarLong(chunk.length());
      record.write(chunk);
    }
    return record.slice();
  }

  /** {@code fetch} gives the record at the chunk's offset. */
  Optional<Slice> find(int shard, Staged staged, Supplier<Optional<Slice>> fetch) {
    Place place = new Place(shard, staged.offset());
    CompletableFuture<Void> own = new CompletableFuture<>();
    CompletableFuture<Void> other = fetching.putIfAbsent(place, own);
    try {
      if (other != null) {
        other.join();
      }
      return Optional.ofNullable(latest.getOrDefault(shard, Map.of()).get(staged))
          .or(() -> fetch.get().map(record -> open(place, record).get(staged)));
    } finally {
      fetching.remove(place, own);
      own.complete(null);
    }
  }

  private Map<Staged, Slice> open(Place place, Slice record) {
    ByteReader in = new ByteReader(record);
    if (!in.hasMore() || in.readByte() != 0) {
      return Map.of(new Staged(place.offset(), StagingCodec.hash(record)), record);
    }
    Map<Staged, Slice> chunks = new HashMap<>();
    while (in.hasMore()) {
      Slice chunk = in.read(in.readVarLong());
      chunks.put(new Staged(place.offset(), StagingCodec.hash(chunk)), chunk);
    }
    latest.put(place.shard(), chunks);
    return chunks;
  }
}
