package dev.tidemark.acceptance.history;

import java.util.Set;

/** Something done to the trial, for which the docs relax a promise at some positions. */
public record Excuse(Cause cause, Set<Table> tables, Stretch positions) {
  public enum Cause {
    /** Changes could not be read from the log, so there may be a gap. */
    LOST_LOG,
    /** An internal topic was deleted, so there may be a gap, and a truncate at which seq jumps. */
    LOST_TOPIC,
    /** DDL fired no trigger, so rows may be wrong until it is found. */
    HIDDEN_DDL,
    /** The table may be failed, and have a gap. */
    UNPUBLISHED
  }
}
