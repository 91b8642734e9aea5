package dev.tidemark.merge.delivery;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a report from promising parked records that have been given up. Until its seq jumps, such a
 * lane shows consumers the seq of its last report.
 */
public final class GivenUpLanes {
  private final Supplier<Optional<ShardProgress>> lastReport;
  private final Map<Stand, Long> shownSeqs = new HashMap<>();

  private record Stand(Placement.Slot slot, long seq) {
    Stand(LaneProgress lane) {
      this(lane.slot(), lane.seq());
    }
  }

  public GivenUpLanes(Supplier<Optional<ShardProgress>> lastReport) {
    this.lastReport = lastReport;
  }

  public synchronized ShardProgress correct(ShardProgress report) {
    List<LaneProgress> waiting =
        report.lanes().stream().filter(lane -> lane.deliveredSeq() != null).toList();
    if (report.full()) {
      shownSeqs.keySet().retainAll(waiting.stream().map(Stand::new).toList());
    }
    if (waiting.stream().anyMatch(lane -> !shownSeqs.containsKey(new Stand(lane)))) {
      ShardProgress last = lastReport.get().orElse(report);
      waiting.forEach(
          lane -> shownSeqs.computeIfAbsent(new Stand(lane), _ -> shownSeq(lane, last)));
    }
    return waiting.isEmpty()
        ? report
        : report.withLanes(report.lanes().stream().map(this::correct).toList());
  }

  private LaneProgress correct(LaneProgress lane) {
    Long shown = shownSeqs.get(new Stand(lane));
    return shown == null || lane.deliveredSeq() == null ? lane : lane.deliveredTo(shown);
  }

  /** Records may go uncounted only in a gap. */
  private static long shownSeq(LaneProgress lane, ShardProgress last) {
    return last.lanes().stream()
        .filter(one -> one.slot().equals(lane.slot()))
        .filter(_ -> lane.eventsTo() != null && lane.eventsTo() <= last.pos())
        .mapToLong(LaneProgress::shownSeq)
        .reduce(lane.seq(), Math::min);
  }
}
