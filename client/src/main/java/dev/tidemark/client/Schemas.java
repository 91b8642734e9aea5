package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Each lane's columns over time, from the schemas topic. */
final class Schemas {
  private final Map<LaneId, Deque<Version>> newestFirst = new HashMap<>();

  private record Version(long seq, Schema schema) {}

  void add(byte[] value) {
    Json json = Json.versioned(value, "a schema");
    Schema schema =
        new Schema(
            json.text("table"),
            json.text("schema"),
            json.text("name"),
            json.number("pos"),
            json.objects("columns").stream()
                .map(one ->
                    new Schema.Column(one.text("name"), one.text("type"), one.flag("nullable")))
                .toList(),
            json.list("key", String.class));
    newestFirst
        .computeIfAbsent(
            new LaneId(schema.table(), (int) json.number("lane")), unused -> new ArrayDeque<>())
        .addFirst(new Version(json.number("seq"), schema));
  }

  /** The schema at a position, for a lane whose last record up to there has this seq. */
  Optional<Schema> find(LaneId lane, long seq, long pos) {
    for (Version version : newestFirst.getOrDefault(lane, new ArrayDeque<>(0))) {
      if (version.seq <= seq || (version.seq == seq + 1 && version.schema.pos() <= pos)) {
        return Optional.of(version.schema);
      }
    }
    return Optional.empty();
  }

  /** The schema of one of the table's records. */
  Schema of(LaneId lane, long seq) {
    return require(lane, find(lane, seq, -1));
  }

  static Schema require(LaneId lane, Optional<Schema> found) {
    return found.orElseThrow(
        () -> new SubscriptionException("the schemas topic does not describe " + lane.table()));
  }
}
