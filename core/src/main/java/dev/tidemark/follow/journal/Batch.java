package dev.tidemark.follow.journal;

import java.util.List;

/**
 * All of one shard's entries after {@code from} and up to {@code to}.
 *
 * @param floor no relay will ever again send a commit at or below this position
 * @param stamp identifies the transaction at {@code to}, so that a relay can tell whether the
 *     source still has the same history
 */
public record Batch(
    Lineage lineage, long floor, Cursor from, Cursor to, long stamp, List<Entry> entries) {

  /**
   * Which history of the source a relay is reading.
   *
   * @param epoch rises when the source is found to be restored or replaced
   * @param boot identifies the run of the source's server
   * @param comparedPos up to here, this run's log is known to be the one that earlier runs gave
   * @param headPos the furthest transaction that the shard held when the relay began, and {@code
   *     headStamp} is its stamp
   * @param timeline the branch of the source's log; zero if it is not known
   * @param forkPos if not zero, a failover has undone what the shard held above this position
   */
  public record Lineage(
      int epoch,
      long boot,
      long comparedPos,
      long headPos,
      long headStamp,
      int timeline,
      long forkPos) {
    /** For a log that has no timelines. */
    public Lineage(int epoch, long boot, long comparedPos, long headPos, long headStamp) {
      this(epoch, boot, comparedPos, headPos, headStamp, 0, 0);
    }
  }
}
