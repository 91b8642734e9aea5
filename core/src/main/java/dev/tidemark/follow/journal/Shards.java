package dev.tidemark.follow.journal;

/**
 * How many shards a pipeline has. The counts differ only while it grows, and the last rises first.
 *
 * @param placed those that may be given lanes
 * @param merged those that have mergers, and of which consumers are told
 * @param journaled those to which a relay writes
 */
public record Shards(int placed, int merged, int journaled) {
  public static Shards of(int count) {
    return new Shards(count, count, count);
  }
}
