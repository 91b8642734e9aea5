package dev.tidemark.mirror;

import org.jspecify.annotations.Nullable;

/**
 * How one of the mirror's tables stands.
 *
 * @param state the pipeline's, or one of the constants here
 * @param pos while it is not exact, where it last was. Zero if it is exact, or has never been.
 */
public record TableStatus(String state, long pos, @Nullable String error) {
  /** It equals the source at the mirror's position. */
  public static final String EXACT = "exact";

  /** The pipeline has it whole, but another table of its family or of its former name is not. */
  public static final String WAITING = "waiting";

  /** The target has refused its changes, which will be tried again. */
  public static final String BLOCKED = "blocked";

  /** It is no longer captured, or this mirror is no longer asked for it. */
  public static final String RETIRED = "retired";

  /** A root with only kept partitions. Whether the source still has it is not known. */
  public static final String KEPT = "kept";

  /** It was asked for by name, and the pipeline has no such table so far. */
  public static final String ABSENT = "absent";

  static final TableStatus NEW = new TableStatus("pending", 0, null);

  public boolean exact() {
    return state.equals(EXACT);
  }

  /** Whether the mirror follows nothing under its name. */
  public boolean retired() {
    return state.equals(RETIRED) || state.equals(KEPT);
  }

  /** {@code lastCut} is the position at which it had this status. */
  TableStatus then(String next, @Nullable String why, long lastCut) {
    boolean hasNoFormerPos = next.equals(EXACT) || next.equals(KEPT);
    return new TableStatus(next, hasNoFormerPos ? 0 : exact() ? lastCut : pos, why);
  }
}
