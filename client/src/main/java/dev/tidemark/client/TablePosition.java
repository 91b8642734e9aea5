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
 * @param root the table that it is a partition of at {@code pos}, or was when it was dropped
 * @param lastRoot the same, or else the one that a table of this name was last detached from
 */
public record TablePosition(
    long pos,
    boolean exact,
    State state,
    Optional<Schema> schema,
    OptionalLong gapPos,
    Optional<String> error,
    Optional<Root> root,
    Optional<Root> lastRoot) {
  /** For a table that has never been a partition. */
  public TablePosition(
      long pos,
      boolean exact,
      State state,
      Optional<Schema> schema,
      OptionalLong gapPos,
      Optional<String> error) {
    this(pos, exact, state, schema, gapPos, error, Optional.empty(), Optional.empty());
  }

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
    /** It was dropped, is no longer captured, or has only an events topic. */
    RETIRED,
    LIVE
  }
}
