package dev.tidemark.output;

import java.util.function.Consumer;

/** The committed output, read back. Safe to share between threads. A passing failure throws. */
public interface OutputReader extends SchemasReader {
  /**
   * Hands over the lane's records in order, from {@code firstSeq} up to both {@code lastSeq} and
   * {@code lastPos}, decoded with the lane's capture. It stops early at a hole, at damage, and at
   * the end of what was committed when it was called.
   *
   * @return the last seq handed over, or {@code firstSeq - 1}
   */
  long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink);

  /** Hands over all the committed records of a lane that has its partition to itself. */
  default void scan(Lane lane, Consumer<TopicReader.Stored> sink) {
    throw new UnsupportedOperationException("this output keeps no Kafka records");
  }

  /** Whether the lane's partition has let go of its oldest records. */
  default boolean hasExpired(Lane lane) {
    return false;
  }

  /** Whether nothing follows the record with this seq, but for records above this position. */
  default boolean endsAt(Lane lane, long seq, long pos) {
    return read(lane, seq + 1, Long.MAX_VALUE, pos, _ -> {}) == seq;
  }
}
