package dev.tidemark.client;

import java.util.Map;

/**
 * One lane of one table.
 *
 * @param placement how often the table had moved to another topic or partition. Each move gives it
 *     new lanes.
 */
record LaneId(String table, int placement, int lane) {
  LaneId(String table, int lane) {
    this(table, 0, lane);
  }

  /** Whether its table has moved on, by {@link Placements#latest}. */
  boolean isBefore(Map<String, Integer> latestPlacements) {
    return placement < latestPlacements.getOrDefault(table, 0);
  }

  /** From a lane's report or its schema. */
  static LaneId of(Json lane) {
    int placement = lane.has("placement") ? (int) lane.number("placement") : 0;
    return new LaneId(lane.text("table"), placement, (int) lane.number("lane"));
  }
}
