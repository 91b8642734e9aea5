package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Each lane's columns over time, from the schemas topic. */
final class Schemas {
  private final Map<LaneId, Deque<Version>> newestFirst = new HashMap<>();

  /** Each lane's reported layout when the topic's end was last confirmed for its sake. */
  private final Map<LaneId, Long> confirmed = new HashMap<>();

  /** {@code earlySeq} and {@code layout} are zero in a record from before 0.5.0. */
  private record Version(
      long seq, long earlySeq, long layout, boolean readable, Schema schema, Schema early) {
    boolean hasBegun(long lastSeq, long pos) {
      return seq <= lastSeq || (seq == lastSeq + 1 && schema.pos() <= pos);
    }
  }

  void add(byte[] value) {
    Json json = Json.versioned(value, "a schema");
    Schema schema = schema(json, json);
    newestFirst
        .computeIfAbsent(
            new LaneId(schema.table(), (int) json.number("lane")), unused -> new ArrayDeque<>())
        .addFirst(
            new Version(
                json.number("seq"),
                json.has("early_seq") ? json.number("early_seq") : 0,
                json.has("layout") ? json.number("layout") : 0,
                LaneReport.isReadable(json),
                schema,
                json.has("early") ? schema(json, json.object("early")) : schema));
  }

  private static Schema schema(Json json, Json shape) {
    return new Schema(
        json.text("table"),
        json.text("schema"),
        json.text("name"),
        json.number("pos"),
        shape.objects("columns").stream()
            .map(one -> new Schema.Column(one.text("name"), one.text("type"), one.flag("nullable")))
            .toList(),
        shape.list("key", String.class));
  }

  /** Whether a record that describes the lane up to this position may not have been fetched. */
  boolean mayLack(LaneReport lane, long pos) {
    return lane.layout() != 0
        && lane.layout() != confirmed.getOrDefault(lane.id(), 0L)
        && newest(lane.id(), any -> true)
            .map(last -> last.layout != lane.layout() && last.hasBegun(lane.seq(), pos))
            .orElse(true);
  }

  /** All records up to an end that is beyond doubt will be fetched. */
  void confirm(LaneReport lane) {
    confirmed.put(lane.id(), lane.layout());
  }

  /** The schema at a position, for a lane whose last record up to there has this seq. */
  Optional<Schema> find(LaneId lane, long seq, long pos) {
    return newest(lane, version -> version.hasBegun(seq, pos)).map(Version::schema);
  }

  /** The schema of one of the table's records. */
  Schema of(LaneId lane, long seq) {
    return require(lane, version -> version.seq <= seq).schema;
  }

  /** The schema of an early record, which follows the table's record with this seq. */
  Schema ofEarly(LaneRecord early, long seq) {
    return require(
            early.lane(),
            version ->
                version.earlySeq > 0
                    ? version.earlySeq <= early.seq()
                    : version.hasBegun(seq, early.pos()))
        .early;
  }

  /** False if the table had the debezium format at this record. */
  boolean isReadable(LaneId lane, long seq) {
    return require(lane, version -> version.seq <= seq).readable;
  }

  private Version require(LaneId lane, Predicate<Version> applies) {
    return newest(lane, applies)
        .orElseThrow(
            () -> new SubscriptionException("the schemas topic does not describe " + lane.table()));
  }

  private Optional<Version> newest(LaneId lane, Predicate<Version> applies) {
    for (Version version : newestFirst.getOrDefault(lane, new ArrayDeque<>(0))) {
      if (applies.test(version)) {
        return Optional.of(version);
      }
    }
    return Optional.empty();
  }
}
