package dev.tidemark.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Which lanes of each table a consumer of rows reads, as it can hold only one placement's. That is
 * the latest, unless a former one has kept rows. Those may be the only copy, so they stand until
 * the latest has been whole, and again if that ends with none. They go for good once a later
 * placement has been whole in their stead.
 *
 * @param unread the latest lanes of the tables whose former ones are read
 */
record Placements(List<LaneReport> read, List<LaneReport> unread) {
  /** {@code isHeld} says whether the consumer has begun to take a lane's rows. */
  static Placements choose(List<LaneReport> all, Predicate<LaneId> isHeld) {
    Map<String, Integer> latest = LaneReport.latestPlacements(all);
    Map<String, NavigableMap<Integer, List<LaneReport>>> moved = new HashMap<>();
    Placements chosen = new Placements(new ArrayList<>(), new ArrayList<>());
    for (LaneReport lane : all) {
      if (latest.containsKey(lane.id().table())) {
        moved
            .computeIfAbsent(lane.id().table(), unused -> new TreeMap<>())
            .computeIfAbsent(lane.id().placement(), unused -> new ArrayList<>())
            .add(lane);
      } else {
        chosen.read.add(lane);
      }
    }
    moved.values().forEach(table -> chosen.add(table, isHeld));
    return chosen;
  }

  private void add(NavigableMap<Integer, List<LaneReport>> table, Predicate<LaneId> isHeld) {
    List<LaneReport> latest = table.lastEntry().getValue();
    List<LaneReport> kept =
        table.headMap(table.lastKey(), false).descendingMap().values().stream()
            .filter(lanes -> lanes.stream().anyMatch(LaneReport::hasRows))
            .filter(lanes -> table.values().stream().noneMatch(later -> supersedes(later, lanes)))
            .findFirst()
            .orElse(List.of());
    if (kept.isEmpty() || replacesKeptRows(latest, isHeld)) {
      read.addAll(latest);
    } else {
      read.addAll(kept);
      unread.addAll(latest);
    }
  }

  /** A copy under another root, or under none, is not in the stead of kept rows. */
  private static boolean supersedes(List<LaneReport> later, List<LaneReport> former) {
    LaneReport first = later.get(0);
    if (first.id().placement() <= former.get(0).id().placement()
        || later.size() < first.shards().size()) {
      return false;
    }
    return former.stream().anyMatch(LaneReport::keepsOnDrop)
        ? first.hasRootOf(former.get(0)) && later.stream().allMatch(LaneReport::wasWhole)
        : later.stream().allMatch(lane -> lane.wasWhole() || isWhole(lane));
  }

  private static boolean replacesKeptRows(List<LaneReport> lanes, Predicate<LaneId> isHeld) {
    if (lanes.stream().allMatch(lane -> lane.isRetired() && !lane.hasRows())) {
      return false;
    }
    return lanes.stream().map(LaneReport::id).anyMatch(isHeld)
        || (lanes.size() == lanes.get(0).shards().size()
            && lanes.stream().allMatch(lane -> lane.rowsWereLive() || isWhole(lane)));
  }

  private static boolean isWhole(LaneReport lane) {
    return lane.state() == TablePosition.State.LIVE || (lane.isRetired() && lane.error().isEmpty());
  }
}
