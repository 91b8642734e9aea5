package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.LaneProgress.Gap;
import org.jspecify.annotations.Nullable;

/** A lane's or a shard's latest gap. A report has room for one, which covers all since the last. */
final class Gaps {
  private @Nullable Gap latest;
  private boolean unreported;

  Gaps(@Nullable Gap saved) {
    latest = saved;
  }

  void announce(long from, long to) {
    latest = new Gap(unreported && latest != null ? Math.min(latest.from(), from) : from, to);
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
