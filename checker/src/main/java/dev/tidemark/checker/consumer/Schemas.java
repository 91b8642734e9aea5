package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Schema;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the schemas topic. */
public final class Schemas {
  private Schemas() {}

  public static void add(byte[] json, Evidence evidence) {
    JsonNode schema = JsonMapper.shared().readTree(json);
    Map<String, Schema.Column> columns = new LinkedHashMap<>();
    for (JsonNode column : schema.required("columns")) {
      columns.put(
          column.required("name").asString(),
          new Schema.Column(
              column.required("type").asString(), column.required("kind").asString()));
    }
    evidence.described(
        Evidence.LaneName.of(schema),
        new Schema(
            schema.required("seq").asLong(),
            schema.path("pos").asLong(0),
            schema.required("topic").asString(),
            schema.required("partition").asInt(),
            schema.required("format").asString(),
            columns,
            schema.required("key").valueStream().map(JsonNode::asString).toList(),
            schema.optional("alter").map(Alter::of).orElse(null)));
  }
}
