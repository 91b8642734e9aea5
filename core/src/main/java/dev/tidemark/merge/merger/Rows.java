package dev.tidemark.merge.merger;

/**
 * What has become, in the source, of the rows that a lane has emitted. The log only records that
 * here. A later mark decides what follows from it.
 */
enum Rows {
  /** No lane of the table has any. Only marks end this, so that lanes agree on it. */
  NONE,
  /** Nothing is known against them, so a repair is cheap. */
  STANDING,
  /** DDL has changed each of them. */
  OUTDATED,
  /** Their table was truncated or has left its name, or a mark has said that they go. */
  OWED,
  /** Their table was dropped, and they equal it as it was then. */
  DROPPED,
  /** Their table was dropped while they were not known to equal it. */
  DROPPED_IN_DOUBT;

  /** What can happen to them. */
  enum Fact {
    /** A chunk counts, in this lane or another. */
    WRITTEN,
    /** They equal their table, or it is back after a drop that was undone. */
    CONFIRMED,
    REWRITTEN,
    DISOWNED,
    DROP_WHILE_LIVE,
    DROP,
    /** Their table may be back, after a failover or an attach. */
    UNDONE
  }

  /** Only {@link LaneOutput} leads back to {@link #NONE}. */
  Rows after(Fact fact) {
    return switch (fact) {
      case WRITTEN -> this == NONE ? STANDING : this;
      case CONFIRMED -> STANDING;
      case REWRITTEN -> this == STANDING ? OUTDATED : this;
      case DISOWNED -> this == NONE ? NONE : OWED;
      case DROP_WHILE_LIVE -> this == STANDING ? DROPPED : after(Fact.DROP);
      case DROP -> this == STANDING || this == OUTDATED ? DROPPED_IN_DOUBT : this;
      case UNDONE -> this == DROPPED ? DROPPED_IN_DOUBT : this;
    };
  }

  boolean dropped() {
    return this == DROPPED || this == DROPPED_IN_DOUBT;
  }

  /** Whether there are any, and the log has not shown their table's drop. */
  boolean mayHaveTable() {
    return this != NONE && !dropped();
  }
}
