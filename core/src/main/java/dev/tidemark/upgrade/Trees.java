package dev.tidemark.upgrade;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.model.table.TableName;
import java.util.List;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads stored JSON as trees, and passes between trees and the present records. */
final class Trees {
  private static final int FIRST_COMPRESSED = 3;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Trees() {}

  /** A record of the catalog, or a checkpoint. */
  static ObjectNode open(String what, Slice sealed) {
    return Envelope.isIntact(sealed) && Envelope.version(sealed) >= FIRST_COMPRESSED
        ? Envelope.openCompressedJson(what, StateVersion.PRESENT, sealed, ObjectNode.class)
        : Envelope.openJson(what, StateVersion.PRESENT, sealed, ObjectNode.class);
  }

  static ObjectNode object() {
    return JSON.createObjectNode();
  }

  static JsonNode of(Object value) {
    return JSON.valueToTree(value);
  }

  static <T> T as(JsonNode tree, Class<T> type) {
    return JSON.treeToValue(tree, type);
  }

  /** The items of an array; none if it is missing. */
  static List<ObjectNode> objects(JsonNode array) {
    return array.valueStream().map(ObjectNode.class::cast).toList();
  }

  /** Of anything that has a placement. */
  static TableName table(JsonNode placed) {
    return as(placed.at("/placement/table"), TableName.class);
  }
}
