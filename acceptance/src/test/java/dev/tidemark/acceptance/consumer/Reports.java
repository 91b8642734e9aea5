package dev.tidemark.acceptance.consumer;

import dev.tidemark.acceptance.history.Claim;
import dev.tidemark.acceptance.history.Lane;
import dev.tidemark.acceptance.history.Shape;
import dev.tidemark.acceptance.history.Stretch;
import dev.tidemark.acceptance.history.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;

/**
 * Turns the progress topic's full and partial reports into a claim for every lane at every report.
 */
final class Reports {
  private final Map<Integer, Map<Lane, JsonNode>> shards = new HashMap<>();

  /** Partial reports mean nothing until the partition's next full one. */
  void skipped(int partition) {
    shards.remove(partition);
  }

  List<Claim> read(ConsumerRecord<byte[], byte[]> record) {
    JsonNode report = JsonRecords.parse(record.value());
    if (report.path("full").asBoolean(false)) {
      shards.put(record.partition(), new LinkedHashMap<>());
    }
    Map<Lane, JsonNode> lanes = shards.get(record.partition());
    if (lanes == null) {
      return List.of();
    }
    report.path("lanes").forEach(lane -> lanes.put(laneOf(lane), lane));
    return lanes.values().stream().map(lane -> claim(report.get("pos").longValue(), lane)).toList();
  }

  private static Claim claim(long pos, JsonNode lane) {
    JsonNode gap = lane.get("gap");
    return new Claim(
        laneOf(lane),
        pos,
        lane.get("state").stringValue(),
        lane.path("generation").asLong(0),
        lane.get("seq").longValue(),
        lane.get("first_seq").longValue(),
        lane.get("early_seq").longValue(),
        lane.get("rows").longValue(),
        lane.get("digest").stringValue(),
        gap == null ? null : new Stretch(gap.get("from").longValue(), gap.get("to").longValue()),
        lane.has("events_to") ? lane.get("events_to").longValue() : null);
  }

  static Shape shape(ConsumerRecord<byte[], byte[]> record) {
    JsonNode shape = JsonRecords.parse(record.value());
    return new Shape(
        laneOf(shape),
        shape.get("seq").longValue(),
        shape.get("format").stringValue(),
        shape.get("columns").valueStream().map(column -> column.get("name").stringValue()).toList(),
        shape.get("key").valueStream().map(JsonNode::stringValue).toList());
  }

  private static Lane laneOf(JsonNode node) {
    return new Lane(Table.named(node.get("table").stringValue()), node.get("lane").intValue());
  }
}
