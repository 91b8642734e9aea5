package dev.tidemark.model.progress;

/** Where a lane of a table stands. */
public enum TableState {
  /** Waiting for the coordinator to start a generation. What was emitted is frozen. */
  PENDING,
  COPYING,
  REPAIRING,
  LIVE,
  /** Its changes go to its events topic, and it is never read. */
  STREAMING,
  FAILED,
  /** Dropped, or no longer included. */
  RETIRED;

  /** Whether a copy or a repair is under way. */
  public boolean hasCopy() {
    return this == COPYING || this == REPAIRING;
  }
}
