package dev.tidemark.follow.journal;

/**
 * The last transaction that gave a shard any entry, up to some place in the log.
 *
 * @param stamp zero if it is only known that no transaction above {@code pos} gave it one
 */
public record LastTransaction(long pos, long stamp) {
  static LastTransaction of(Entry.Begin begin) {
    return new LastTransaction(begin.pos(), begin.stamp());
  }

  /** When nothing is known of the log up to this cursor. */
  static LastTransaction notAfter(Cursor cursor) {
    return new LastTransaction(cursor.pos(), 0);
  }

  /**
   * Whether two logs have given the shard the same entries. Logs that have the same transaction at
   * one position are the same up to there.
   *
   * @param comparedPos up to here the two are known to be the same
   */
  boolean agreesWith(LastTransaction other, long comparedPos) {
    return (stamp != 0 && equals(other)) || Math.max(pos, other.pos) <= comparedPos;
  }
}
