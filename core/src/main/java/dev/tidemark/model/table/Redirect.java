package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The events topic that a table's parents give it, for the first lane of one of its placements.
 *
 * @param version that of the placement
 * @param events null if they give it none
 * @param awaitsMove whether its events belong in another shard's partition, which has no order with
 *     this lane's. The lane then writes only gap records to that topic.
 */
public record Redirect(
    int version,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic events,
    boolean awaitsMove) {

  /** Null unless the lane is to write its changes there. */
  public @Nullable EventsTopic atOnce() {
    return awaitsMove ? null : events;
  }

  /** Null unless that is left to the lanes of a move. */
  public @Nullable EventsTopic awaited() {
    return awaitsMove ? events : null;
  }
}
