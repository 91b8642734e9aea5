package dev.tidemark.upgrade;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds up the records in which 0.5.0 said which columns of a relation are withheld. */
final class OldWithholdings {
  private final Map<Long, ObjectNode> byRelation = new LinkedHashMap<>();

  /** Those of earlier histories, each until a table of its name has taken it over. */
  private final Map<JsonNode, ObjectNode> byName = new LinkedHashMap<>();

  List<ObjectNode> all() {
    return Stream.concat(byName.values().stream(), byRelation.values().stream()).toList();
  }

  void restore(ObjectNode record) {
    if (relation(record) == 0) {
      byName.put(record.get("name"), record);
    } else {
      byRelation.put(relation(record), record);
    }
  }

  void revise(ObjectNode record) {
    ObjectNode last = byRelation.get(relation(record));
    if (record.path("version").asInt() == (last == null ? 0 : last.path("version").asInt()) + 1) {
      byName.remove(record.get("name"));
      byRelation.remove(relation(record));
      byRelation.put(relation(record), record);
    }
  }

  void bury(JsonNode tombstone) {
    tombstone.path("relations").forEach(relation -> byRelation.remove(relation.asLong()));
    byName.remove(tombstone.at("/placement/table"));
  }

  void forgetRelations() {
    byRelation
        .values()
        .forEach(record -> byName.put(record.get("name"), record.put("relation", 0)));
    byRelation.clear();
  }

  private static long relation(JsonNode record) {
    return record.path("relation").asLong();
  }
}
