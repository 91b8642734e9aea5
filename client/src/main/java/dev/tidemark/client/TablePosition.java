package dev.tidemark.client;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * How one table stands at a {@link Cut}.
 *
 * @param exact whether its changes so far add up to the source's table at {@code pos}. If not, they
 *     are only a part of it, or are out of date. Never true for events, which do not add up to a
 *     table.
 * @param schema absent until the table's capture has started
 * @param gapPos the end of the latest stretch of the source's log whose changes have no events. A
 *     repair brings their net effect.
 * @param error why the table has failed, or why a retired one may lack some or all of its rows
 */
public record TablePosition(
    long pos,
    boolean exact,
    State state,
    Optional<Schema> schema,
    OptionalLong gapPos,
    Optional<String> error) {

  /**
   * The latest that the pipeline has said, but {@code RETIRED} only if it was so at the cut. Of a
   * table's lanes, the one listed first here counts.
   */
  public enum State {
    FAILED,
    /** It was asked for by name, and the pipeline has no such table so far. */
    ABSENT,
    PENDING,
    COPYING,
    REPAIRING,
    /** It was dropped, or is no longer captured. */
    RETIRED,
    LIVE
  }
}
