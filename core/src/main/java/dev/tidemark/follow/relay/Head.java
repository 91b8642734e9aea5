package dev.tidemark.follow.relay;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.source.LogTail;
import java.util.stream.LongStream;

/**
 * A shard's furthest transaction, and what its last batch says of the source's run. A batch that
 * only repeats passes on the head that it knew.
 */
record Head(long pos, long stamp, long boot, long comparedPos, int timeline) {
  static final Head NONE = new Head(0, 0, 0, 0, 0);

  static Head of(Batch batch) {
    Batch.Lineage lineage = batch.lineage();
    boolean further = batch.to().pos() > lineage.headPos();
    return new Head(
        further ? batch.to().pos() : lineage.headPos(),
        further ? batch.stamp() : lineage.headStamp(),
        lineage.boot(),
        lineage.comparedPos(),
        lineage.timeline());
  }

  /** Whether the tail's server was promoted from this head's timeline, or from a later one. */
  boolean isAncestorOf(LogTail tail) {
    return tail.timeline().forks().containsKey(timeline);
  }

  /** Whether the tail's log is of a foreign timeline, or too short though it has not forked. */
  boolean isLostIn(LogTail tail) {
    boolean foreign = timeline != 0 && timeline != tail.timeline().id() && !isAncestorOf(tail);
    return foreign || (forkPos(tail) == 0 && pos > tail.end());
  }

  /** Whether the tail's timeline or its slot shows that it goes on from this head's history. */
  boolean isVouchedForBy(LogTail tail) {
    return isAncestorOf(tail) || (!equals(NONE) && tail.confirmedBefore() != 0);
  }

  /** Where the tail's log parts from the one that has this head; zero if it has the head too. */
  long forkPos(LogTail tail) {
    long fork = tail.timeline().forks().getOrDefault(timeline, Long.MAX_VALUE);
    return fork < pos ? fork : 0;
  }

  /**
   * Only a head that the tail sends again can have been compared. For any other, the slot vouches.
   * It may be further than this head, as the last batch can be a late one of a former relay.
   *
   * @param provedPos as {@code Catalog.Binding#provedPos}
   * @param firstRun whether the epoch has had no other run, so that there was nothing to compare
   */
  Batch.Lineage lineage(
      int epoch,
      LogTail tail,
      boolean forked,
      long provedPos,
      boolean firstRun,
      long journaledPos) {
    boolean sameRun = boot == tail.boot();
    long comparedNow = forked || pos == 0 ? 0 : pos > tail.start() ? pos : tail.confirmedBefore();
    long doubtPos = !sameRun && provedPos < pos && comparedNow < pos ? provedPos : 0;
    return new Batch.Lineage(
        epoch,
        tail.boot(),
        sameRun ? comparedPos : comparedNow,
        pos,
        firstRun && pos == 0 ? Batch.Lineage.FIRST_RUN : stamp,
        tail.timeline().id(),
        LongStream.of(doubtPos, forkPos(tail)).filter(from -> from != 0).min().orElse(0),
        tail.end(),
        journaledPos);
  }
}
