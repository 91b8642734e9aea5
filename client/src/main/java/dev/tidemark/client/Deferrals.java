package dev.tidemark.client;

import java.util.HashMap;
import java.util.Map;

/**
 * A feed's records that were not to be delivered yet, and made way for those behind them. Only each
 * lane's first is remembered, as the partition is fetched again from there once that is owed.
 */
final class Deferrals {
  private record First(long offset, long seq) {}

  private final Map<LaneId, First> firsts = new HashMap<>();
  private final Map<LaneId, Cursor> cursors;
  private final boolean early;

  /** {@code cursors} is the feed's own map. */
  Deferrals(Map<LaneId, Cursor> cursors, boolean early) {
    this.cursors = cursors;
    this.early = early;
  }

  /** Call it when the lanes have new reports. */
  void forgetEndedLanes() {
    firsts.keySet().removeIf(lane -> !mayBeOwed(lane));
  }

  /** Remembers it, unless no report will count it. */
  void add(LaneRecord record) {
    Cursor cursor = cursors.get(record.lane());
    if (cursor != null && !cursor.disowns(record, early)) {
      firsts.putIfAbsent(record.lane(), new First(record.offset(), record.seq()));
    }
  }

  boolean areOwed() {
    return firsts.entrySet().stream()
        .anyMatch(first -> {
          Cursor cursor = cursors.get(first.getKey());
          return cursor != null && cursor.reported(early) >= first.getValue().seq;
        });
  }

  /** The lowest of their offsets and this one. */
  long earliest(long offset) {
    return firsts.values().stream().mapToLong(First::offset).reduce(offset, Math::min);
  }

  /** A topic that was made again may begin below them. */
  void startAt(long offset) {
    firsts.replaceAll((lane, first) -> new First(Math.min(first.offset, offset), first.seq));
  }

  void clear() {
    firsts.clear();
  }

  private boolean mayBeOwed(LaneId lane) {
    Cursor cursor = cursors.get(lane);
    return cursor != null && (cursor.owes(early) || !cursor.laneReport.isRetired());
  }
}
