package dev.tidemark.follow.journal;

/**
 * A place in the source's log: after the first {@code entries} entries of the transaction at {@code
 * pos}. Entries are counted over all shards, so every relay counts alike.
 *
 * <p>A batch that begins at or before a merger's cursor is taken, less the entries it repeats. One
 * that begins later is refused, as a relay will send the hole again, unless its floor says that the
 * source has forgotten the hole: that is a gap.
 */
public record Cursor(long pos, long entries) implements Comparable<Cursor> {
  private static final long ALL = Long.MAX_VALUE;

  /** After the whole transaction at this position. */
  public static Cursor after(long pos) {
    return new Cursor(pos, ALL);
  }

  public boolean betweenTransactions() {
    return entries == ALL;
  }

  @Override
  public int compareTo(Cursor other) {
    return pos != other.pos ? Long.compare(pos, other.pos) : Long.compare(entries, other.entries);
  }
}
