package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The committed records of output topics, as they are stored. Safe to share between threads. */
public interface TopicReader {
  /**
   * One Kafka record. A header that is missing or no number gives null or -1.
   *
   * @param lastSeq of the last row in the record
   * @param key null also if it is a former one, as that does not tell rows apart
   * @param placement the version of its table's placement
   */
  record Stored(
      long offset,
      @Nullable Slice table,
      long lastSeq,
      long pos,
      @Nullable Slice value,
      @Nullable Slice key,
      long placement) {
    /** Of a table that has not moved. */
    public Stored(
        long offset,
        @Nullable Slice table,
        long lastSeq,
        long pos,
        @Nullable Slice value,
        @Nullable Slice key) {
      this(offset, table, lastSeq, pos, value, key, 0);
    }

    /** Without its key, which only a compacted topic's reader needs. */
    public Stored(
        long offset, @Nullable Slice table, long lastSeq, long pos, @Nullable Slice value) {
      this(offset, table, lastSeq, pos, value, null);
    }
  }

  /**
   * Visits records from this offset, or the oldest that is kept, until the visitor returns false or
   * those written before the call are done. A topic that is gone has none.
   */
  void read(Placement table, int lane, long fromOffset, Predicate<Stored> visitor);
}
