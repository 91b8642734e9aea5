package dev.tidemark.recovery;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The lanes that retired with their rows in a part of the log that a restore may have undone. Most
 * have been forgotten, and must come back to ask.
 */
record Undone(List<LaneProgress> lanes) {
  /** {@code reports} are the lanes' last ones, and then the shards' own. */
  static Undone among(
      List<ShardProgress> reports, Config config, Set<TableName> present, Doubts doubts) {
    Map<TableName, Integer> versions = new HashMap<>();
    Map<List<?>, LaneProgress> found = new LinkedHashMap<>();
    for (ShardProgress report : reports) {
      for (LaneProgress lane : report.lanes()) {
        versions.merge(lane.placement().table(), lane.placement().version(), Math::max);
        found.compute(
            List.of(lane.placement().id(), lane.lane()),
            (_, _) -> doubts.mayBeUndone(report.epoch(), lane) ? lane : null);
      }
    }
    return new Undone(
        found.values().stream()
            .filter(lane -> {
              Placement table = lane.placement();
              boolean hasLeft = table.version() < versions.getOrDefault(table.table(), 0);
              // If such a table is back, its start would take the rows for an earlier table's.
              boolean outlastsAStart =
                  !hasLeft
                      && present.contains(table.table())
                      && lane.keepsOnDrop()
                      && !config.table(table.table()).format().hasTruncate();
              return outlastsAStart || getsNoStart(config, table, hasLeft, present);
            })
            .toList());
  }

  /** Whether its rows were left by a drop or a detach, and no new copy will settle them. */
  static boolean getsNoStart(
      Config config, Placement table, boolean hasLeft, Set<TableName> present) {
    return config.includes(table.table())
        && (hasLeft ? table.isTiedLeaf() : !present.contains(table.table()));
  }

  List<TableName> tables() {
    return lanes.stream().map(lane -> lane.placement().table()).distinct().toList();
  }

  /** The report as if it had not forgotten them. */
  ShardProgress in(ShardProgress report) {
    Stream<LaneProgress> own =
        lanes.stream().filter(lane -> lane.placement().shards().get(lane.lane()) == report.shard());
    Map<Placement.Slot, LaneProgress> all = new LinkedHashMap<>();
    Stream.concat(report.lanes().stream(), own).forEach(lane -> all.putIfAbsent(lane.slot(), lane));
    return report.withLanes(List.copyOf(all.values()));
  }
}
