package dev.tidemark.merge.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Tells each lane that Kafka has lost records of it, even one that the shard has forgotten. */
final class HoleNotices {
  /** A loss is not in the journal, so a replay must be told of it at this offset. */
  record Given(long offset, Holes holes) {}

  private HoleNotices() {}

  /** A table's records then end in no known place, so call this before any more is made. */
  static void give(
      Holes holes, List<Placement> started, Merger merger, ShardLog log, boolean isReplay) {
    Set<Placement> damaged = new LinkedHashSet<>(started);
    damaged.removeIf(table -> !holes.tables().contains(table.table().toString()));
    List<Lane> forgotten = log.forgotten();
    Map<TableName, Integer> lastVersions = new HashMap<>();
    for (Lane ended : forgotten) {
      lastVersions.merge(ended.capture().name(), ended.capture().placement().version(), Math::max);
    }
    for (Lane ended : forgotten) {
      Placement table = ended.capture().placement();
      ShardProgress last = requireNonNull(ended.lastReport());
      EventsTopic events = last.lanes().getFirst().events();
      boolean lacksEvents =
          events == null ? holes.inEarly() : holes.topics().contains(events.topic());
      // A later placement may have gone on in the same partition, with higher seqs.
      boolean isLast = Objects.equals(lastVersions.get(table.table()), table.version());
      EventsTopic lostEvents = lacksEvents && isLast && ended.index() == 0 ? events : null;
      if (holes.topics().contains(table.topic()) && last.lanes().getFirst().seq() > 0) {
        merger.recall(ended, lostEvents);
        damaged.add(table);
      } else if (lostEvents != null) {
        merger.recallForEvents(ended);
      }
      if (lacksEvents && !isReplay && !merger.has(table, ended.index())) {
        announceLostEarly(ended, last, log.output());
      }
    }
    merger.damage(
        damaged, "Kafka has lost records of its topic, or expiry has hidden whether it has", 0);
    merger.lostEvents(holes.topics());
    if (holes.inEarly()) {
      merger.lostEarly();
    }
  }

  /** Nothing says whose records early has lost, so any lane that had some gets a gap. */
  private static void announceLostEarly(Lane ended, ShardProgress last, Output output) {
    LaneProgress lane = last.lanes().getFirst();
    LaneProgress.Gap gap = new LaneProgress.Gap(0, last.pos());
    if (lane.earlySeq() > 0 && !gap.equals(lane.gap())) {
      ShardProgress amended = last.withLanes(List.of(lane.withGap(gap)));
      output.schema(
          new Lane(ended.capture(), ended.index(), ended.freshSeq(), amended)
              .describingEarly(lane.earlySeq() + 1, null),
          lane.seq() + 1,
          last.pos());
    }
  }
}
