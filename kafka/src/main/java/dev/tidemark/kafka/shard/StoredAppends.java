package dev.tidemark.kafka.shard;

/**
 * What one writer knows of where the journal's partitions end. It outlasts that writer, so that the
 * process can vouch for a Kafka that has restarted. Safe to share between threads.
 */
public final class StoredAppends {
  private final long[] lastOffsets;
  private final long[] ends;
  private final long[] unanswered;
  private boolean wentBack;

  StoredAppends(int shards) {
    lastOffsets = new long[shards];
    ends = new long[shards];
    unanswered = new long[shards];
  }

  synchronized void sent(int shard) {
    unanswered[shard]++;
  }

  /** Call it for each record, with the offset of the first that was sent along with it. */
  synchronized void stored(int shard, long offset) {
    if (offset != lastOffsets[shard]) {
      wentBack |= offset < ends[shard];
      lastOffsets[shard] = offset;
      ends[shard] = offset;
    }
    unanswered[shard]--;
    ends[shard]++;
  }

  /** Beyond its own records lie another relay's, and it cannot know how many there were. */
  synchronized boolean explains(int shard, long end) {
    if (shard >= ends.length) {
      return end == 0;
    }
    return !wentBack
        && 0 < ends[shard]
        && ends[shard] <= end
        && end <= ends[shard] + unanswered[shard];
  }
}
