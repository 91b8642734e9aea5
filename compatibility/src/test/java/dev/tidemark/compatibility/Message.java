package dev.tidemark.compatibility;

import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A record with schemas, from either program. An absent key or value is a missing node. */
record Message(JsonNode key, JsonNode value, Map<String, String> headers) {
  static Message parse(String key, String value, Map<String, String> headers) {
    return new Message(tree(key), tree(value), headers);
  }

  private static JsonNode tree(String json) {
    return json == null ? MissingNode.getInstance() : JsonMapper.shared().readTree(json);
  }

  /** Every leaf by its path. A schema's fields go by name, as their order has no meaning. */
  Map<String, String> leaves() {
    Map<String, String> leaves = new TreeMap<>();
    flatten("key", key, leaves);
    flatten("value", value, leaves);
    headers.forEach((name, text) -> leaves.put("header/" + name, text));
    return leaves;
  }

  private static void flatten(String path, JsonNode node, Map<String, String> leaves) {
    if (path.endsWith("/fields")) {
      node.forEach(field ->
          flatten(path.replaceFirst("fields$", "") + field.get("field").asString(), field, leaves));
    } else if (node.isObject() && !node.isEmpty()) {
      node.forEachEntry((name, member) -> flatten(path + "/" + name, member, leaves));
    } else if (!node.isMissingNode()) {
      // A whole number in a floating column may be written with a fraction or without.
      boolean whole =
          node.isFloatingPointNumber() && node.canConvertToLong() && node.doubleValue() % 1 == 0;
      leaves.put(path, whole ? String.valueOf(node.asLong()) : node.toString());
    }
  }
}
