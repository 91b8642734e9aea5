package dev.tidemark.merger;

import dev.tidemark.staging.Staged;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds how much of a shard's staging is no longer needed. All that was staged before a chunk was
 * staged before that chunk's high mark, by reads whose low marks are earlier still. So it can go
 * once the windows that were open at the high mark have closed.
 */
final class StagingFloor {
  private record Seen(long offset, long pos) {}

  private final Deque<Seen> seen = new ArrayDeque<>();
  private long floor;

  void saw(Staged staged, long pos) {
    if (staged.equals(Staged.NOTHING)) {
      return;
    }
    if (staged.offset() < floor) {
      // A late mark, or a topic made anew, whose chunks the old floor would delete unmerged.
      forget();
    }
    if (seen.isEmpty() || staged.offset() > seen.getLast().offset()) {
      seen.add(new Seen(staged.offset(), pos));
    }
  }

  long floor(long oldestLowPos) {
    while (!seen.isEmpty() && seen.getFirst().pos() < oldestLowPos) {
      floor = seen.removeFirst().offset() + 1;
    }
    return floor;
  }

  /** Offsets or positions may have started anew. */
  void forget() {
    seen.clear();
    floor = 0;
  }
}
