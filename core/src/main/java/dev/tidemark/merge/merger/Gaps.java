package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress.Gap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lane's or a shard's gaps. Old reports are trimmed, so each covers all of the epoch's. Those
 * between two reports count as one.
 */
final class Gaps {
  /** Every full report repeats them for each lane, so beyond this the oldest two are joined. */
  private static final int MOST_EARLIER = 4;

  private @Nullable Gap latest;
  private boolean unreported;

  Gaps(@Nullable Gap saved) {
    latest = saved;
  }

  void announce(long from, long to) {
    Gap next = new Gap(unreported && latest != null ? Math.min(latest.from(), from) : from, to);
    List<Gap> earlier = new ArrayList<>();
    if (latest != null) {
      latest.stretches().filter(gap -> !next.covers(gap)).forEach(earlier::add);
    }
    if (earlier.size() > MOST_EARLIER) {
      Gap first = earlier.removeFirst();
      Gap second = earlier.removeFirst();
      earlier.addFirst(
          new Gap(Math.min(first.from(), second.from()), Math.max(first.to(), second.to())));
    }
    latest = new Gap(next.from(), to, List.copyOf(earlier));
    unreported = true;
  }

  /** The latest was announced before its end was known. */
  void end(long to) {
    latest = requireNonNull(latest).endingAt(to);
    unreported = true;
  }

  @Nullable Gap latest() {
    return latest;
  }

  @Nullable Gap report() {
    unreported = false;
    return latest;
  }
}
