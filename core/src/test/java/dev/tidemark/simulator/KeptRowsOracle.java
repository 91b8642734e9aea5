package dev.tidemark.simulator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import java.util.EnumSet;

/**
 * Checks {@code on_drop = "keep"}: a drop takes no row back, and nothing but a drop leaves any. A
 * restore brings dropped tables back, so the first check ends with it.
 */
final class KeptRowsOracle {
  private final World world;
  private final Database database;

  KeptRowsOracle(World world, Database database) {
    this.world = world;
    this.database = database;
  }

  /** {@code last} is the lane's latest report. Only a namesake's truncate may follow a drop. */
  void committed(Oracle.Sent sent, LaneProgress last) {
    OutputRow row = sent.row();
    if (row.origin() == Change.Origin.REPAIR && isKeptAt(last, row.pos())) {
      long takenPos = database.takenAt.getOrDefault(sent.id().table(), 0L);
      Oracle.require(
          row.op() == Op.TRUNCATE && takenPos > database.droppedAt.get(last.relation()),
          "kept rows are taken back: %s",
          sent);
    }
  }

  void reported(LaneProgress earlier, LaneProgress lane) {
    if (isKeptAt(earlier, lane.generation())) {
      world.count("kept rows");
      Oracle.require(
          (lane.state() != TableState.REPAIRING && lane.state() != TableState.LIVE)
              || lane.firstSeq() > earlier.seq(),
          "a namesake is repaired against kept rows: %s",
          lane);
    }
  }

  /** The lane has ceased to count rows that it has not deleted. */
  void abandoned(LaneProgress earlier, LaneProgress lane) {
    world.count("rows left to a namesake");
    Oracle.require(
        earlier.keepsOnDrop()
            && (earlier.retracting() || passesForDropped(earlier) || passesForDropped(lane)),
        "rows are left that no drop explains: %s, then %s",
        earlier,
        lane);
  }

  /** Another name does not count if the lane may have missed it, or has been retired since. */
  private boolean passesForDropped(LaneProgress lane) {
    TableName lastName = database.droppedAs.get(lane.relation());
    return lastName != null
        && (lastName.equals(lane.placement().table())
            || database.expiredMicros >= 0
            || database.refused.contains(lane.relation())
            || lane.state() == TableState.RETIRED);
  }

  /** After a loss in Kafka, such a lane's counts are those of records that may be gone. */
  static boolean standsStill(LaneProgress lane) {
    return lane.keepsOnDrop()
        && EnumSet.of(TableState.PENDING, TableState.FAILED, TableState.RETIRED)
            .contains(lane.state());
  }

  /** A known issue: these records have no report, so a lane that loses its past may miss them. */
  boolean mayLackRecords() {
    return world.counters.containsKey("plain batch")
        || world.counters.containsKey("commit inside a transaction");
  }

  private boolean isKeptAt(LaneProgress lane, long pos) {
    return lane != null
        && lane.keepsOnDrop()
        && lane.digest().rows() != 0
        // A loss can hide the source's own truncate, so that Tidemark's stands for it.
        && !database.truncatedMicros.containsKey(lane.placement().table())
        && database.histories.size() == 1
        && !database.renamed.contains(lane.relation())
        && database.droppedAt.getOrDefault(lane.relation(), Long.MAX_VALUE) <= pos;
  }
}
