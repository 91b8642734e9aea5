package dev.tidemark.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which lanes a subscription reads of the tables that have moved. */
final class Placements {
  private final Selection selection;

  /** By table, the placement at which the bookmark's history begins. */
  private final Map<String, Integer> lowest = new HashMap<>();

  /** {@code begun} are the lanes of the bookmark. One of rows has left the former placements. */
  Placements(Selection selection, Iterable<LaneId> begun) {
    this.selection = selection;
    begun.forEach(lane -> lowest.merge(lane.table(), lane.placement(), Math::min));
  }

  /** The present rows are all in the latest placement. Events and history lie in every one. */
  List<LaneReport> read(List<LaneReport> all) {
    if (selection.wantsEvents()) {
      return all;
    }
    Map<String, Integer> first = latest(all);
    if (selection.wantsHistory()) {
      // A restored Kafka may have forgotten the placement of the bookmark.
      first.replaceAll((table, latest) -> Math.min(latest, lowest.getOrDefault(table, 0)));
    }
    return all.stream().filter(lane -> !lane.id().isBefore(first)).toList();
  }

  /** By name, for the tables that have moved. */
  static Map<String, Integer> latest(List<LaneReport> lanes) {
    Map<String, Integer> latest = new HashMap<>();
    for (LaneReport lane : lanes) {
      if (lane.id().placement() > 0) {
        latest.merge(lane.id().table(), lane.id().placement(), Math::max);
      }
    }
    return latest;
  }
}
