package dev.tidemark.upgrade;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives each debezium lane the settings that are new in the config. A coordinator would have its
 * table read again for them, though they change no record that is out. A stored {@code on_drop =
 * "keep"} needs no change, as nodes take it for the default.
 */
final class DropSettings implements Step {
  @Override
  public void apply(OldData old) {
    Map<TableName, List<TableName>> parents = new HashMap<>();
    for (ObjectNode record : Trees.objects(old.catalog().path("tables"))) {
      parents.put(
          Trees.table(record),
          record.path("parents").valueStream().map(one -> Trees.as(one, TableName.class)).toList());
    }
    for (OldShard shard : old.shards()) {
      for (ObjectNode lane : shard.lanes()) {
        Placement placed = Trees.as(lane.get("placement"), Placement.class);
        Settings wanted =
            old.config()
                .settings(
                    placed.table(),
                    parents.getOrDefault(placed.table(), placed.parents()),
                    List.of());
        if (wanted.ignoresDrops()
            && !wanted.format().hasKeyedSinks()
            && !OldLanes.isRetired(lane)) {
          throw new RefusedException(
              placed.table()
                  + " would fail, as on_drop = \"ignore\" needs the debezium format; have its consumers keep a dropped table's rows, and remove that key");
        }
        if (OldLanes.isDebezium(lane) && !OldLanes.isRetired(lane)) {
          if (wanted.ignoresDrops()) {
            set(shard, lane, "ignoresDrops", "ignores_drops");
          }
          if (wanted.ignoresDrops() && wanted.stopOnSchemaChange()) {
            set(shard, lane, "stopOnSchemaChange", "stop_on_schema_change");
          }
          if (wanted.truncateEvents()) {
            set(shard, lane, "truncateEvents", "truncate_events");
          }
        }
      }
    }
  }

  private static void set(OldShard shard, ObjectNode lane, String stored, String reported) {
    OldLanes.settings(lane).forEach(settings -> settings.put(stored, true));
    shard.changeReport(lane, report -> report.put(reported, true));
  }
}
