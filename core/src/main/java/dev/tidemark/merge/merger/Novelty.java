package dev.tidemark.merge.merger;

/**
 * The lanes for which no earlier owner has stored a record of the batch in hand or a later one,
 * committed or not. Only they may go on without a lost chunk, as no seq then gets two contents.
 */
public enum Novelty {
  NONE,
  /** Those whose generation began by the last commit. A takeover has looked at their topics. */
  STARTED,
  ALL;

  boolean includes(LaneState lane) {
    return this == ALL || (this == STARTED && lane.generation() <= lane.shard.committedPos);
  }
}
