package dev.tidemark.upgrade;

import dev.tidemark.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Joins each name's routes and tombstone into its record. Later steps find only those. */
final class OneRecordEach implements Step {
  @Override
  public void apply(OldData old) {
    Map<TableName, ObjectNode> records = new LinkedHashMap<>();
    for (JsonNode dead : old.catalog().remove("tombstones")) {
      recordOf(dead, records).set("tombstone", dead);
    }
    for (JsonNode route : old.catalog().remove("routes")) {
      recordOf(route, records).withArrayProperty("relations").add(route.path("relation"));
    }
    old.catalog().putArray("tables").addAll(records.values());
  }

  private static ObjectNode recordOf(JsonNode placed, Map<TableName, ObjectNode> records) {
    return records.computeIfAbsent(
        Trees.table(placed),
        _ -> {
          ObjectNode record = Trees.object().put("version", 1);
          record.set("placement", placed.path("placement").deepCopy());
          record.putArray("relations");
          placed
              .path("placement")
              .optional("parents")
              .ifPresent(parents -> record.set("parents", parents.deepCopy()));
          return record;
        });
  }
}
