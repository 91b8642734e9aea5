package dev.tidemark.follow.relay;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One look at the shards' last reports, by a relay that has read the log up to some position. */
final class LaneReports {
  private record Report(ShardProgress whole, Map<Placement.Id, List<LaneProgress>> lanes) {}

  private final ProgressView progress;
  private final int epoch;
  private final Routes routes;
  private final long readPos;
  private final Map<Integer, Optional<Report>> reports = new HashMap<>();

  LaneReports(ProgressView progress, int epoch, Routes routes, long readPos) {
    this.progress = progress;
    this.epoch = epoch;
    this.routes = routes;
    this.readPos = readPos;
  }

  /** The lanes that may follow the relation, by each shard that has reported this position. */
  Map<Integer, List<LaneProgress>> lanes(long relation, long pos, Predicate<ShardProgress> counts) {
    Map<Integer, List<LaneProgress>> lanes = new TreeMap<>();
    for (int shard : routes.of(relation)) {
      reports
          .computeIfAbsent(shard, this::report)
          .filter(report -> pos <= report.whole().pos() && counts.test(report.whole()))
          .ifPresent(report ->
              lanes.put(
                  shard,
                  routes.placements(relation).stream()
                      .flatMap(id -> report.lanes().getOrDefault(id, List.of()).stream())
                      .toList()));
    }
    return lanes;
  }

  /** Empty until all of the relation's shards have reported this position. */
  Optional<List<LaneProgress>> allLanes(long relation, long pos) {
    return Optional.of(lanes(relation, pos, _ -> true))
        .filter(lanes -> lanes.size() == routes.of(relation).length)
        .map(lanes -> lanes.values().stream().flatMap(List::stream).toList());
  }

  private Optional<Report> report(int shard) {
    return progress
        .shard(shard)
        .filter(report -> report.epoch() == epoch && report.pos() <= readPos)
        .map(report ->
            new Report(
                report,
                report.lanes().stream().collect(groupingBy(lane -> lane.placement().id()))));
  }
}
