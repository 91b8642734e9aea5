package dev.tidemark.simulator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a table has its lanes from the transaction that announces it, and that from there on
 * each logged change is an event, whatever gap is announced. Only lost data excuses either, and
 * only for the tables that had arrived by the end of that loss.
 */
final class ArrivalOracle {
  /** A write to a table that has been logged since it was announced under this name. */
  record Owed(TableName table, int history, long pos) {}

  private record Point(int history, long pos) {}

  private final World world;
  private final Database database;
  private final EventOracle events;
  private final Excuses excuses;
  private final Map<Integer, Point> reported = new HashMap<>();
  private final Map<TableName, List<Integer>> shards = new HashMap<>();

  /** Its shard's last report that lacked the lane. */
  private final Map<Oracle.LaneId, Point> absent = new HashMap<>();

  /** The stretches that shards have lost in the latest epoch. */
  private final Set<LaneProgress.Gap> lost = new HashSet<>();

  private int epoch = 1;

  ArrivalOracle(World world, Database database, EventOracle events, Excuses excuses) {
    this.world = world;
    this.database = database;
    this.events = events;
    this.excuses = excuses;
  }

  void reported(ShardProgress report, int history) {
    if (report.epoch() > epoch) {
      epoch = report.epoch();
      lost.clear();
    }
    boolean mayHaveLost =
        epoch > 1
            || excuses.anyLoss()
            || database.restoredMicros >= 0
            || database.expiredMicros >= 0;
    if (mayHaveLost && report.gap() != null && report.epoch() == epoch) {
      report
          .gap()
          .stretches()
          .forEach(gap -> lost.add(gap.endingAt(Math.min(gap.to(), report.pos()))));
    }
    for (LaneProgress lane : report.lanes()) {
      shards.put(lane.placement().table(), lane.placement().shards());
      absent.putIfAbsent(
          new Oracle.LaneId(lane.placement().table(), lane.lane()),
          reported.getOrDefault(report.shard(), new Point(0, 0)));
    }
    reported.put(report.shard(), new Point(database.makerOf(history, report.pos()), report.pos()));
  }

  void healed() {
    List<ArrivalTrigger.Announced> arrivals =
        database.arrivals.stream()
            .filter(one -> stands(one.history(), one.afterPos() + 1))
            .toList();
    for (ArrivalTrigger.Announced arrival : arrivals) {
      if (!isLost(arrival.afterPos(), arrival.afterPos() + 1)) {
        checkLanes(arrival);
      }
    }
    for (Owed write : database.owed) {
      long afterPos =
          arrivals.stream()
              .filter(one -> one.table().equals(write.table()) && one.afterPos() < write.pos())
              .mapToLong(ArrivalTrigger.Announced::afterPos)
              .max()
              .orElse(0);
      if (!stands(write.history(), write.pos()) || isLost(afterPos, write.pos())) {
        continue;
      }
      world.count(epoch > 1 ? "event of a new table in a later epoch" : "event of a new table");
      Oracle.require(
          excuses.damaged.covers(write.table(), write.pos())
              || hasLostParkedRecords(write.table())
              || excuses.heldBack.covers(write.table(), write.pos())
              || events.hasAll(
                  write.table(), write.history(), write.pos(), shards.get(write.table()).size()),
          "a change to a new table has no event: %s",
          write);
    }
  }

  private void checkLanes(ArrivalTrigger.Announced arrival) {
    for (int lane = 0; lane < shards.getOrDefault(arrival.table(), List.of(0)).size(); lane++) {
      Point lacked = absent.get(new Oracle.LaneId(arrival.table(), lane));
      Oracle.require(
          lacked != null
              && (lacked.pos() <= arrival.afterPos() || !stands(lacked.history(), lacked.pos())),
          "no lane at %s for %s",
          lacked,
          arrival);
    }
  }

  private boolean hasLostParkedRecords(TableName table) {
    return shards.get(table).stream()
        .anyMatch(
            shard -> excuses.mayHaveLostParked(shard) && excuses.stops.isDamaged(table, shard));
  }

  private boolean stands(int history, long pos) {
    return database.makerOf(database.history(), pos) == history;
  }

  private boolean isLost(long afterPos, long toPos) {
    return lost.stream().anyMatch(gap -> gap.from() < toPos && afterPos < gap.to());
  }
}
