package dev.tidemark.kafka.staging;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.model.mark.Staged;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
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
  /** {@code record} has no hash. */
  private record Place(int shard, Staged record) {}

  private static final long LATEST_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** By shard, oldest first. */
  private final SequencedMap<Integer, Map<Staged, Slice>> latest = new LinkedHashMap<>();

  private long latestBytes;
  private final Map<Place, CompletableFuture<Void>> fetching = new ConcurrentHashMap<>();

  /** A thread opens a chunk's lanes in turn, while others fetch the shard's next records. */
  private static final ThreadLocal<Map<Staged, Slice>> IN_HAND =
      ThreadLocal.withInitial(HashMap::new);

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
    Optional<Slice> found =
        Optional.ofNullable(IN_HAND.get().get(staged)).or(() -> fetchOnce(shard, staged, fetch));
    IN_HAND.get().remove(staged);
    return found;
  }

  private Optional<Slice> fetchOnce(int shard, Staged staged, Supplier<Optional<Slice>> fetch) {
    Place place = new Place(shard, staged.withHash(0));
    CompletableFuture<Void> own = new CompletableFuture<>();
    CompletableFuture<Void> other = fetching.putIfAbsent(place, own);
    try {
      if (other != null) {
        other.join();
      }
      return Optional.ofNullable(latestOf(shard).get(staged))
          .or(() -> fetch.get().map(record -> open(place, record).get(staged)));
    } finally {
      fetching.remove(place, own);
      own.complete(null);
    }
  }

  /** A broker that has lost its latest records gives their offsets to others. */
  static boolean holds(Slice record, Staged staged) {
    return split(record).stream().anyMatch(chunk -> StagingCodec.hash(chunk) == staged.hash());
  }

  private Map<Staged, Slice> open(Place place, Slice record) {
    Map<Staged, Slice> chunks = new HashMap<>();
    split(record).forEach(one -> chunks.put(place.record().withHash(StagingCodec.hash(one)), one));
    if (chunks.size() > 1) {
      keep(place.shard(), chunks);
      IN_HAND.set(new HashMap<>(chunks));
    }
    return chunks;
  }

  private synchronized Map<Staged, Slice> latestOf(int shard) {
    return latest.getOrDefault(shard, Map.of());
  }

  private synchronized void keep(int shard, Map<Staged, Slice> chunks) {
    latestBytes += bytes(chunks) - bytes(latestOf(shard));
    latest.putLast(shard, chunks);
    while (latestBytes > LATEST_BYTES && latest.size() > 1) {
      latestBytes -= bytes(latest.pollFirstEntry().getValue());
    }
  }

  private static long bytes(Map<Staged, Slice> chunks) {
    return chunks.values().stream().mapToLong(Slice::length).sum();
  }

  private static List<Slice> split(Slice record) {
    ByteReader in = new ByteReader(record);
    if (!in.hasMore() || in.readByte() != 0) {
      return List.of(record);
    }
    List<Slice> chunks = new ArrayList<>();
    while (in.hasMore()) {
      chunks.add(in.read(in.readVarLong()));
    }
    return chunks;
  }
}
