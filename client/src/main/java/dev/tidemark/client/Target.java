package dev.tidemark.client;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A place that these shards have all reached, and their latest reports, which may lie beyond it.
 *
 * @param unnamedEpoch that of the records which name none
 * @param unsure selected tables for which the reports may not speak at that place
 */
record Target(
    SourcePosition place,
    int unnamedEpoch,
    long commitMicros,
    Set<Integer> shards,
    List<LaneReport> laneReports,
    Set<String> unsure,
    RollCall rollCall,
    OptionalLong gapPos) {
  /** Whether this last report lies at or below the place, and tells more than the reports do. */
  boolean overlooks(Json lastReport) {
    Json lane = lastReport.objects("lanes").get(0);
    LaneReport last = LaneReport.of(LaneId.of(lane), lane, lastReport.number("pos"), false, null);
    SourcePosition end = new SourcePosition((int) lastReport.number("epoch"), last.sincePos());
    return end.compareTo(place) <= 0
        && laneReports.stream()
            .noneMatch(known ->
                known.id().equals(last.id())
                    && known.seq() >= last.seq()
                    && known.earlySeq() >= last.earlySeq()
                    && known.gapPos() >= last.gapPos());
  }
}
