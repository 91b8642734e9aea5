package dev.tidemark.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The lanes that a consumer has read, and that neither a report nor a last report names. A restored
 * Kafka has forgotten them, so no record will take their rows back.
 */
final class ForgottenLanes {
  private final Map<String, List<LaneReport>> reported = new HashMap<>();
  private final Map<LaneId, Cursor.Saved> read;
  private final List<LaneId> lanes = new ArrayList<>();

  /** A table with no lane at all is left alone while it may yet get the same ones again. */
  ForgottenLanes(Target target, Selection selection, Map<LaneId, Cursor.Saved> read) {
    this.read = read;
    for (LaneReport lane : target.laneReports()) {
      reported.computeIfAbsent(lane.id().table(), unused -> new ArrayList<>()).add(lane);
    }
    for (LaneId lane : read.keySet()) {
      if (selection.includes(lane.table())
          && reportsOf(lane).stream().noneMatch(report -> report.id().equals(lane))
          && (!reportsOf(lane).isEmpty() || target.rollCall().rulesOut(lane.table()))) {
        lanes.add(lane);
      }
    }
  }

  List<LaneId> lanes() {
    return lanes;
  }

  /** Whether the consumer has later rows under this table and lane, which a truncate would take. */
  boolean isSuperseded(LaneId lane, long seq) {
    return reportsOf(lane).stream()
        .filter(report -> report.id().lane() == lane.lane())
        .anyMatch(report -> {
          Cursor.Saved other = read.get(report.id());
          return other != null && other.seq() > seq && other.seq() >= report.firstSeq();
        });
  }

  /** Empty while its table awaits a description, without which it has no new rows either. */
  Optional<Change> truncate(LaneId lane, long seq, long pos, Schemas schemas) {
    List<LaneReport> present = reportsOf(lane).stream().filter(one -> !one.isRetired()).toList();
    if (present.isEmpty()) {
      Root name = Root.parse(lane.table()).orElseThrow(() -> Json.damaged("the bookmark"));
      Schema unknown =
          new Schema(lane.table(), name.schemaName(), name.tableName(), pos, List.of(), List.of());
      return Optional.of(Change.truncate(unknown, lane.lane(), seq, pos, Change.Origin.INCOMPLETE));
    }
    return present.stream()
        .flatMap(one -> schemas.find(one.id(), Long.MAX_VALUE - 1, Long.MAX_VALUE).stream())
        .findFirst()
        .map(schema -> Change.truncate(schema, lane.lane(), seq, pos, Change.Origin.RECOPY));
  }

  private List<LaneReport> reportsOf(LaneId lane) {
    return reported.getOrDefault(lane.table(), List.of());
  }
}
