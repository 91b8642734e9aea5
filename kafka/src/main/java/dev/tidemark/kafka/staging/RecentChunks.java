package dev.tidemark.kafka.staging;

import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The chunks that this node has just staged for shards that it merges itself, so that it need not
 * fetch and open them again. They are in Kafka too, so any may be dropped. Safe to share between
 * threads.
 */
final class RecentChunks {
  /**
   * A chunk reaches its merger well within this, and a shard says far more often that it is here.
   */
  private static final long RECENT_NANOS = Duration.ofSeconds(5).toNanos();

  private record Key(int shard, Staged staged) {}

  private record Held(List<Segment> rows, long bytes, long nanos) {}

  private final long maxBytes;
  private final LongSupplier nanoClock;
  private final Map<Key, Held> held = new LinkedHashMap<>();
  private final Map<Integer, Long> askedNanos = new HashMap<>();
  private long bytes;

  RecentChunks(long maxBytes, LongSupplier nanoClock) {
    this.maxBytes = maxBytes;
    this.nanoClock = nanoClock;
  }

  /** The shard counts as merged here for a while, as it does once it has asked for a chunk. */
  synchronized void wantedBy(int shard) {
    askedNanos.put(shard, expire());
  }

  /** If not all fit, the oldest are kept. */
  synchronized void offer(int shard, Staged staged, List<Segment> rows) {
    long now = expire();
    long size = rows.stream().mapToLong(segment -> segment.rows().length()).sum();
    Long asked = askedNanos.get(shard);
    if (asked != null
        && now - asked < RECENT_NANOS
        && size > 0
        && bytes + size <= maxBytes
        && held.putIfAbsent(new Key(shard, staged), new Held(rows, size, now)) == null) {
      bytes += size;
    }
  }

  synchronized Optional<List<Segment>> take(int shard, Staged staged) {
    wantedBy(shard);
    Optional<Held> found = Optional.ofNullable(held.remove(new Key(shard, staged)));
    bytes -= found.map(Held::bytes).orElse(0L);
    return found.map(Held::rows);
  }

  /** Returns the time. */
  private long expire() {
    long now = nanoClock.getAsLong();
    for (Iterator<Held> oldest = held.values().iterator(); oldest.hasNext(); oldest.remove()) {
      Held chunk = oldest.next();
      if (now - chunk.nanos() < RECENT_NANOS) {
        break;
      }
      bytes -= chunk.bytes();
    }
    return now;
  }
}
