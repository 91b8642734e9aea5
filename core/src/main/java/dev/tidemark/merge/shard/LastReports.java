package dev.tidemark.merge.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import java.util.List;

/** Amends what the topic of schemas says of forgotten lanes, as no progress report has them. */
final class LastReports {
  private LastReports() {}

  /** Nothing says whose records early has lost, so any lane that had some gets a gap. */
  static void announceLostEarly(Lane ended, Output output) {
    ShardProgress last = requireNonNull(ended.lastReport());
    LaneProgress lane = last.lanes().getFirst();
    LaneProgress.Gap gap = new LaneProgress.Gap(0, last.pos());
    if (lane.earlySeq() == 0 || gap.equals(lane.gap())) {
      return;
    }
    ShardProgress amended =
        new ShardProgress(
            last.shard(),
            last.epoch(),
            last.pos(),
            last.commitMicros(),
            last.changes(),
            false,
            List.of(lane.withGap(gap)));
    output.withhold();
    output.schema(
        new Lane(ended.capture(), ended.index(), ended.freshSeq(), amended)
            .describingEarly(lane.earlySeq() + 1, null),
        lane.seq() + 1,
        last.pos());
  }
}
