package dev.tidemark.load;

/** How a table's rows are identified and spread over {@code id}. Only one layout has a key. */
public enum Layout {
  KEYED,
  /** An index on {@code id}, and no two rows alike. */
  DISTINCT,
  /**
   * An index on {@code id}. Two different rows share each id, with three copies each on average.
   */
  REPEATING,
  /** As {@link #DISTINCT}, with no index. */
  HEAP,
  /** As {@link #REPEATING}, with no index. */
  REPEATING_HEAP,
  /** All the rows are identical, but for an extra tenth that lie on both sides of them. */
  PILE,
  /** All the rows have one id and differ otherwise, but for an extra tenth on both sides. */
  TIE;

  public boolean indexed() {
    return this != HEAP && this != REPEATING_HEAP;
  }

  boolean crowded() {
    return this == PILE || this == TIE;
  }

  boolean repeating() {
    return this == REPEATING || this == REPEATING_HEAP;
  }
}
