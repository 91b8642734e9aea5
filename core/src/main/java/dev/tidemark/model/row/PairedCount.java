package dev.tidemark.model.row;

/**
 * How often a row was read and how often it had been emitted, in one count. Such counts add up as
 * pairs, and the two never cancel. Part of the stored format.
 */
public final class PairedCount {
  /** Only a table that had no key can have emitted a row more than once, and none this often. */
  private static final long ONE_READ = 1L << 40;

  private PairedCount() {}

  /** Add the negated count of what was emitted. */
  public static long ofRead(long count) {
    return count * ONE_READ;
  }

  public static long read(long pair) {
    return Math.floorDiv(pair + ONE_READ / 2, ONE_READ);
  }

  /** What was read less what was emitted. A count that is no pair stays as it is. */
  public static long net(long pair) {
    return read(pair) - emitted(pair);
  }

  public static long emitted(long pair) {
    return ofRead(read(pair)) - pair;
  }
}
