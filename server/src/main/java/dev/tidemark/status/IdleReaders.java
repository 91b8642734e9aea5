package dev.tidemark.status;

import java.util.Comparator;
import java.util.List;

/**
 * Why readers have time left, though nothing caps them and no core is full. A planner sends them no
 * more chunks than its shard commits promptly, so the shards' lags tell.
 *
 * @param busy the shards that have a table to copy; at least one
 * @param shards how many the pipeline has
 */
record IdleReaders(List<BusyShard> busy, int shards) {
  /** Planners aim below this, so at such a lag they send next to nothing. */
  private static final long SLOW_COMMITS_MILLIS = 3400;

  /** One shard may trail the others by this much just from the phase of its commits. */
  private static final long TRAILING_MILLIS = 1500;

  /** {@code partitions} counts those of its tables' that are being copied. */
  record BusyShard(int shard, long lagMillis, int partitions) {}

  CopyLimit limit() {
    List<BusyShard> byLag =
        busy.stream().sorted(Comparator.comparingLong(BusyShard::lagMillis)).toList();
    long usualMillis = byLag.get((byLag.size() - 1) / 2).lagMillis();
    BusyShard last = byLag.getLast();
    if (usualMillis >= SLOW_COMMITS_MILLIS) {
      return new CopyLimit(
          "lag",
          "live changes take %s, so the copy gives way to them".formatted(Units.time(usualMillis)),
          "raise copy.added_lag_ms, or speed commits up with more brokers or fewer topics");
    }
    if (last.lagMillis() >= usualMillis + TRAILING_MILLIS) {
      return new CopyLimit(
          "brokers",
          "shard %d trails the others by %s, and a table goes at the pace of its slowest partition"
              .formatted(last.shard(), Units.time(last.lagMillis() - usualMillis)),
          "if that lasts, look for a slow broker or node among that shard's");
    }
    int partitions = busy.stream().mapToInt(BusyShard::partitions).sum();
    if (2 * partitions <= shards) {
      return new CopyLimit(
          "partitions",
          "what is left to copy has %s, so most shards are idle"
              .formatted(Units.count(partitions, "partition")),
          "give a large table more partitions");
    }
    return new CopyLimit(
        "brokers",
        "the readers wait for Kafka to store and replicate their rows",
        "add brokers, or give them num.replica.fetchers=4, replica.fetch.max.bytes=16777216, and -1 for their socket buffers' sizes");
  }
}
