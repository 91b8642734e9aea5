package dev.tidemark.output;

import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import java.util.List;

/**
 * Takes one shard's records in order. They reach consumers by the time that the shard next commits.
 */
public interface Output {
  void change(Lane lane, Change change, RecordFlags ending);

  /** {@code ending} is the last row's. */
  void rows(Lane lane, CopiedRows copied, RecordFlags ending);

  /** A change to a part that is not covered. Its seq counts the lane's early records. */
  void early(Lane lane, Change change);

  /** A record of an events topic. {@code lane} has the capture that {@link EventsTopic} gives. */
  void event(Lane lane, Change change, RecordFlags ending);

  /** As {@link #event}. */
  void gap(Lane lane, EventsGap gap, RecordFlags ending);

  /** The lane's records from {@code seq} on have this shape. */
  void schema(Lane lane, long seq, long pos);

  /** Gives up those of the lane's records so far that their topics have refused. */
  default void discard(Placement table, int lane) {}

  /** The changes that it has been given, and that wait for more of their transaction. */
  default List<WaitingChanges> waiting() {
    return List.of();
  }

  /** For records that an earlier owner of the shard has been given. None of them is written. */
  Output muted();
}
