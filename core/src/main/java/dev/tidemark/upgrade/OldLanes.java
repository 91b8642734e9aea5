package dev.tidemark.upgrade;

import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads a lane as 0.6.0 and 0.7.0 stored it. */
final class OldLanes {
  private OldLanes() {}

  /** Those of each capture that it has, the latest first. */
  static List<ObjectNode> settings(JsonNode lane) {
    return Stream.of("/table", "/output/capture", "/output/inherited")
        .map(capture -> lane.at(capture + "/settings"))
        .filter(JsonNode::isObject)
        .map(ObjectNode.class::cast)
        .toList();
  }

  /** Whether it was captured under {@code on_drop = "keep"}. */
  static boolean keeps(JsonNode lane) {
    return settings(lane).stream().anyMatch(one -> one.path("keepOnDrop").asBoolean(false));
  }

  static boolean isDebezium(JsonNode lane) {
    List<ObjectNode> settings = settings(lane);
    return !settings.isEmpty()
        && settings.stream().allMatch(one -> one.path("format").asString().equals("DEBEZIUM"));
  }

  static boolean isRetired(JsonNode lane) {
    return lane.at("/work/is").asString("").equals("Retired");
  }
}
