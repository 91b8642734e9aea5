package dev.tidemark.follow.journal;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All of one shard's entries after {@code from} and up to {@code to}.
 *
 * @param floor no relay will ever again send a commit at or below this position
 * @param stamp identifies the transaction at {@code to}, so that a relay can tell whether the
 *     source still has the same history
 * @param previous of what lies before this batch; null in batches of versions 1 and 2
 * @param outline the entries other than rows and commits, which is cheaper to go through
 */
public record Batch(
    Lineage lineage,
    long floor,
    Cursor from,
    Cursor to,
    long stamp,
    @Nullable LastTransaction previous,
    List<Entry> entries,
    List<Entry> outline) {

  public Batch(
      Lineage lineage,
      long floor,
      Cursor from,
      Cursor to,
      long stamp,
      @Nullable LastTransaction previous,
      List<Entry> entries) {
    this(
        lineage,
        floor,
        from,
        to,
        stamp,
        previous,
        entries,
        entries.stream().filter(Batch::isOutline).toList());
  }

  static boolean isOutline(Entry entry) {
    return !(entry instanceof Entry.Row || entry instanceof Entry.Commit);
  }

  /** As far as this batch tells, for a cursor that is not before it. */
  @Nullable LastTransaction lastUpTo(Cursor cursor) {
    if (previous == null || to.compareTo(cursor) < 0) {
      return null;
    }
    LastTransaction last = previous;
    for (Entry entry : outline) {
      if (entry instanceof Entry.Begin begin && begin.pos() <= cursor.pos()) {
        last = LastTransaction.of(begin);
      }
    }
    return last;
  }

  /**
   * Which history of the source a relay is reading.
   *
   * @param epoch the pipeline's
   * @param boot identifies the run of the source's server
   * @param comparedPos up to here, this run's log is known to be the one that earlier runs gave
   * @param headPos the furthest transaction that the shard held when the relay began, and {@code
   *     headStamp} is its stamp
   * @param timeline the branch of the source's log; zero if it is not known
   * @param forkPos if not zero, the source may lack what the shard held above this position
   * @param openedPos where the source's log ended when the relay began; zero if it is not known
   * @param journaledPos a relay has told the source that every shard durably holds this much
   */
  public record Lineage(
      int epoch,
      long boot,
      long comparedPos,
      long headPos,
      long headStamp,
      int timeline,
      long forkPos,
      long openedPos,
      long journaledPos) {
    /**
     * The stamp of no head, if the epoch has had no other run of the source, or if a blind batch
     * has gone before.
     */
    public static final long FIRST_RUN = 1;

    /** Whether its relay found the shard empty, where another run of the source may have been. */
    public boolean isBlind() {
      return headPos == 0 && headStamp != FIRST_RUN;
    }

    public Lineage withHead(long pos, long stamp) {
      return new Lineage(
          epoch, boot, comparedPos, pos, stamp, timeline, forkPos, openedPos, journaledPos);
    }

    /** For the batches that follow the empty one with which a shard begins. */
    public Lineage introduced() {
      return withHead(0, FIRST_RUN);
    }

    public Lineage journaled(long pos) {
      return new Lineage(
          epoch,
          boot,
          comparedPos,
          headPos,
          headStamp,
          timeline,
          forkPos,
          openedPos,
          Math.max(journaledPos, pos));
    }
  }
}
