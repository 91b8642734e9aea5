package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import java.util.List;

/** A table that the source must be asked about, and its lanes as they stood before that. */
record PendingTable(
    Listing listing, TableRecord record, List<LaneProgress> lanes, RequiredAction need) {
  TableName name() {
    return record.name();
  }

  Placement placement() {
    return record.placement();
  }

  /** Whether it is to have only an events topic. One that has been copied goes on as it began. */
  boolean streams(Config config) {
    return config.asksOnlyForEvents(placement(), listing.parents())
        && lanes.stream().noneMatch(LaneProgress::usesItsTopic);
  }

  long basis() {
    return basis(lanes);
  }

  /**
   * A lane that was retired with no start only counts the rows that its name has left, which no
   * mark takes back.
   */
  static boolean written(List<LaneProgress> lanes) {
    return lanes.stream()
        .filter(lane -> !lane.closed())
        .filter(lane -> lane.state() != TableState.RETIRED || lane.settings() != null)
        .anyMatch(lane -> lane.digest().rows() != 0);
  }

  static boolean isParked(List<LaneProgress> lanes) {
    return lanes.stream().anyMatch(lane -> lane.parked() != null);
  }

  static long basis(List<LaneProgress> lanes) {
    return lanes.stream().mapToLong(LaneProgress::generation).max().orElse(0);
  }

  /**
   * Whether other partitions wait for the rows that its name has left to go. Its start copies
   * nothing: it fails until an operator asks, and then deletes those rows. So it waits for none.
   */
  boolean holdsUpSuspects() {
    return record.hasSuspectsInItsTopic()
        && (lanes.isEmpty()
            ? record.tombstone() != null && !record.tombstone().leftRows().isEmpty()
            : lanes.stream().anyMatch(lane -> lane.closed() || lane.owesOldKeys()));
  }
}
