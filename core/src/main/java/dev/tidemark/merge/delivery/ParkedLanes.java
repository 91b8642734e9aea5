package dev.tidemark.merge.delivery;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Corrects a merger's reports, which count the parked records too. A lane that has any is shown as
 * failed, with the records of its last report from before, so no report promises what the topics
 * lack. It never changes.
 *
 * @param earlier what the reports added up to when the latest of these tracks got its backlog
 */
record ParkedLanes(
    Outlet<?> outlet, Map<Track, Backlog> backlogs, Optional<ShardProgress> earlier) {

  /** With these backlogs. It reads the reports if one of them is new. */
  ParkedLanes with(Map<Track, Backlog> present) {
    boolean known = backlogs.keySet().containsAll(present.keySet());
    return new ParkedLanes(outlet, Map.copyOf(present), known ? earlier : outlet.lastReport());
  }

  Set<String> tables() {
    return backlogs.keySet().stream().map(Track::table).collect(Collectors.toSet());
  }

  ShardProgress correct(ShardProgress report) {
    return backlogs.isEmpty()
        ? report
        : report.withLanes(report.lanes().stream().map(this::correct).toList());
  }

  private LaneProgress correct(LaneProgress lane) {
    List<Backlog> own =
        Stream.concat(
                Stream.of(outlet.destination(lane), outlet.early()), outlet.events(lane).stream())
            .map(to -> backlogs.get(new Track(to, lane.placement().table().toString())))
            .filter(Objects::nonNull)
            .toList();
    if (own.isEmpty()) {
      return lane;
    }
    Optional<LaneProgress> before =
        earlier.stream()
            .flatMap(report -> report.lanes().stream())
            .filter(one ->
                one.placement().id().equals(lane.placement().id()) && one.lane() == lane.lane())
            .findFirst();
    // A lane that a new epoch has cut off names a position of the earlier one.
    long earlierPos = earlier.map(ShardProgress::pos).orElse(0L);
    long eventsTo =
        before
            .map(
                one -> Math.min(earlierPos, Objects.requireNonNullElse(one.eventsTo(), earlierPos)))
            .orElse(0L);
    long bytes = own.stream().mapToLong(Backlog::bytes).sum();
    String why =
        own.getFirst().reason()
            + ". Its records are kept, and follow by themselves once the topic takes them; a fresh copy gives them up";
    return lane.parkedSince(before.orElse(null), eventsTo, bytes, why);
  }
}
