package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.progress.RollCall;
import org.jspecify.annotations.Nullable;

/**
 * The gap of the tables that have no lane. One that was made in a lost stretch of the log gets none
 * until a list shows it, and may be gone by then. So the gap stays open until a roll call has found
 * every table accounted for.
 */
final class ShardGap {
  /** The saved end of a gap that is open. */
  static final long OPEN = Long.MAX_VALUE;

  private final Gaps gaps;

  /** The transaction of the first roll call that could have closed it. */
  private long barrier = Long.MAX_VALUE;

  ShardGap(@Nullable Gap saved) {
    gaps = new Gaps(saved);
  }

  void open(long from) {
    Gap last = gaps.latest();
    gaps.announce(last != null && last.to() == OPEN ? Math.min(last.from(), from) : from, OPEN);
  }

  /** Takes a roll call that was held after the gap began, and returns whether that closes it. */
  boolean close(RollCall call, Token token, Entry.Begin mark) {
    Gap last = gaps.latest();
    if (last == null || last.to() != OPEN || call.pos() == 0 || !call.absent().isEmpty()) {
      return false;
    }
    barrier = Math.min(barrier, mark.txid());
    // A gap from zero has the time before the triggers, when an open transaction may have made a
    // table.
    if (last.from() == 0 && !token.seesAllBelow(barrier)) {
      return false;
    }
    gaps.end(mark.pos());
    return true;
  }

  @Nullable Gap save() {
    return gaps.latest();
  }

  @Nullable Gap report(long pos) {
    Gap last = gaps.report();
    return last != null && last.to() == OPEN ? last.endingAt(pos) : last;
  }
}
