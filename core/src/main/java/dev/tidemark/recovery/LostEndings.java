package dev.tidemark.recovery;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the lanes that have ended with no rows by their reports, while their topics have lost the
 * records that took the rows back. Such a lane owes them again.
 */
final class LostEndings {
  private record Ending(LaneProgress lane, ShardProgress report) {}

  private LostEndings() {}

  /**
   * Call it once the shards are fenced. It leaves out the tables that the catalog has archived, as
   * those ended long ago.
   *
   * @param reports those of the shards that start blank
   * @param endings the last reports of all lanes that have ended, the latest last
   */
  static List<LaneProgress> among(
      Remains remains,
      Map<TableName, TableRecord> records,
      List<ShardProgress> reports,
      List<ShardProgress> endings) {
    Map<Placement.Id, Map<Integer, Ending>> latest = new TreeMap<>();
    for (ShardProgress own : reports) {
      Stream.concat(
              endings.stream()
                  .filter(one -> one.shard() == own.shard() && one.epoch() >= own.epoch()),
              Stream.of(own))
          .forEach(report -> {
            for (LaneProgress lane : report.lanes()) {
              latest
                  .computeIfAbsent(lane.placement().id(), _ -> new TreeMap<>())
                  .put(lane.lane(), new Ending(lane, report));
            }
          });
    }
    return records.values().stream()
        .flatMap(record -> record.placements().stream())
        .flatMap(table -> latest.getOrDefault(table.id(), Map.of()).values().stream())
        .filter(one -> hasEndedEmpty(one.lane()))
        .filter(one -> remains.lacksLastRecords(one.lane(), one.report().pos()))
        .map(Ending::lane)
        .toList();
  }

  private static boolean hasEndedEmpty(LaneProgress lane) {
    return lane.state() == TableState.RETIRED && lane.settings() != null && !lane.leavesRows();
  }
}
