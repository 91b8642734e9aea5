package dev.tidemark.output;

import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;

/**
 * Takes one shard's records in order. They reach consumers by the time that the shard next commits.
 */
public interface Output {
  void change(Lane lane, Change change, RecordFlags ending);

  /**
   * Copied rows: reads for positive counts and, in a repair, deletes for negative ones. They take
   * one seq per entry, or per copy in a format without counts. {@code ending} is the last row's.
   */
  void rows(
      Lane lane,
      long firstSeq,
      long pos,
      long commitMicros,
      Segment rows,
      boolean repair,
      RecordFlags ending);

  /** A change to a part that is not covered. Its seq counts the lane's early records. */
  void early(Lane lane, Change change);

  /** The lane's records from {@code seq} on have this shape. */
  void schema(Lane lane, long seq, long pos);

  /** Gives up those of the lane's records so far that their topics have refused. */
  default void discard(Placement table, int lane) {}

  /** For records that an earlier owner of the shard has been given. None of them is written. */
  default Output muted() {
    return new MutedOutput();
  }
}
