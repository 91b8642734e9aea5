package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.Topic;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The archive of dropped tables. A merger leaves each one's last report in the schemas topic for
 * consumers, and that has all that a tombstone says.
 */
final class DroppedTables {
  private DroppedTables() {}

  /** Reads the whole topic. */
  static Map<TableName, Tombstone> read(Topics topics, Predicate<Placement> wanted) {
    Map<TableName, Tombstone> found = new TreeMap<>();
    for (int shard = 0; shard < topics.shards(); shard++) {
      topics.readAll(
          Topic.SCHEMAS,
          shard,
          value ->
              SchemaJson.lastReport(value).stream()
                  .flatMap(report -> report.lanes().stream().map(DroppedTables::of))
                  .filter(dead -> wanted.test(dead.placement()))
                  .forEach(dead -> found.merge(dead.placement().table(), dead, Tombstone::and)));
    }
    return found;
  }

  private static Tombstone of(LaneProgress lane) {
    return lane.raise(Tombstone.of(lane.placement(), List.of(lane.relation())));
  }
}
