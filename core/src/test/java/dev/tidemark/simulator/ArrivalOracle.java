package dev.tidemark.simulator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a table has its lanes from the transaction that announces it, and that from there on
 * each logged change is an event, whatever gap is announced. Only lost data excuses either.
 */
final class ArrivalOracle {
  /** A write to a table that has been logged since it was announced under this name. */
  record Owed(TableName table, long pos) {}

  private final World world;
  private final Database database;
  private final EventOracle events;
  private final Map<Integer, Long> reportedPos = new HashMap<>();
  private final Map<TableName, Integer> laneCounts = new HashMap<>();

  /** The position of its shard's last report that lacked the lane. */
  private final Map<Oracle.LaneId, Long> absentPos = new HashMap<>();

  private boolean hasLaterEpoch;

  /** The log may have expired up to here. */
  private long expiredPos;

  ArrivalOracle(World world, Database database, EventOracle events) {
    this.world = world;
    this.database = database;
    this.events = events;
  }

  void reported(ShardProgress report) {
    hasLaterEpoch |= report.epoch() > 1;
    if (database.expiredMicros >= 0 && report.gap() != null) {
      expiredPos = Math.max(expiredPos, Math.min(report.gap().to(), report.pos()));
    }
    for (LaneProgress lane : report.lanes()) {
      laneCounts.put(lane.placement().table(), lane.placement().lanes());
      absentPos.putIfAbsent(
          new Oracle.LaneId(lane.placement().table(), lane.lane()),
          reportedPos.getOrDefault(report.shard(), 0L));
    }
    reportedPos.put(report.shard(), report.pos());
  }

  void healed(Excuses excuses) {
    if (hasLaterEpoch || excuses.anyLoss() || database.restoredMicros >= 0) {
      return;
    }
    Map<TableName, Long> announcedAfter = new HashMap<>();
    for (ArrivalTrigger.Announced arrival : database.arrivals) {
      if (arrival.afterPos() < expiredPos) {
        continue;
      }
      announcedAfter.putIfAbsent(arrival.table(), arrival.afterPos());
      for (int lane = 0; lane < laneCounts.getOrDefault(arrival.table(), 1); lane++) {
        long lackedAt =
            absentPos.getOrDefault(new Oracle.LaneId(arrival.table(), lane), Long.MAX_VALUE);
        Oracle.require(lackedAt <= arrival.afterPos(), "no lane at %d for %s", lackedAt, arrival);
      }
    }
    for (Owed write : database.owed) {
      if (expiredPos != 0
          && write.pos() <= announcedAfter.getOrDefault(write.table(), Long.MAX_VALUE)) {
        continue;
      }
      world.count("event of a new table");
      Oracle.require(
          excuses.givenUp.covers(write.table(), write.pos())
              || excuses.heldBack.covers(write.table(), write.pos())
              || events.hasAll(write.table(), write.pos(), laneCounts.get(write.table())),
          "a change to a new table has no event: %s",
          write);
    }
  }
}
