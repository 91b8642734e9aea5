package dev.tidemark.upgrade;

import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A name that has left rows in a debezium topic takes no other table, and its tombstone shows that
 * by counting them. Earlier releases counted only those of other formats, but the table's last
 * report has the count.
 */
final class ClosedNames implements Step {
  @Override
  public void apply(OldData old) {
    Map<OldReports.Slot, JsonNode> lastReports = new HashMap<>();
    for (ObjectNode record : old.schemas()) {
      JsonNode lane = record.at("/last_report/lanes/0");
      if (lane.has("format")) {
        lastReports.put(OldReports.Slot.of(lane), lane);
      }
    }
    for (ObjectNode tombstone : old.every("tombstone")) {
      Placement placed = Trees.as(tombstone.get("placement"), Placement.class);
      for (int index = 0; index < placed.lanes(); index++) {
        JsonNode last = lastReports.get(OldReports.Slot.of(placed, index));
        if (last != null
            && last.path("format").asString().equals("debezium")
            && last.path("rows").asLong() != 0) {
          ObjectNode counted = Trees.object();
          counted.putArray("kept").add(OldTombstones.rowsOf(last));
          tombstone.setAll(OldTombstones.sum(tombstone, counted));
        }
      }
    }
  }
}
