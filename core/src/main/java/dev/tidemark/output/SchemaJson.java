package dev.tidemark.output;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The records of the schemas topic. See docs/formats.md. */
public final class SchemaJson {
  private static final int VERSION = 1;
  private static final String LAST_REPORT = "last_report";
  private static final String RELATIONS = "relations";
  private static final String DEALING = "dealing";
  private static final String QUALIFIED_KEY = "qualified_key";
  private static final String ALTER = "alter";
  private static final String DELIMITER = "delimiter";

  private SchemaJson() {}

  public static void write(Lane lane, long seq, long pos, RecordSink sink) {
    Capture capture = lane.capture();
    ObjectNode json = JsonMapper.shared().createObjectNode();
    json.put("version", VERSION)
        .put("table", capture.name().toString())
        .put("schema", capture.name().schema())
        .put("name", capture.name().table())
        .put("topic", capture.placement().topic())
        .put("partition", capture.placement().partition(lane.index()))
        .put("lane", lane.index())
        .put("lanes", capture.placement().lanes())
        .put("seq", seq)
        .put("pos", pos)
        .put("format", lowerCase(capture.settings().format()));
    if (capture.placement().version() > 0) {
      json.put("placement", capture.placement().version());
    }
    if (capture.shape().relation() != 0) {
      json.put("relation", capture.shape().relation());
      if (lane.epoch() > 0) {
        json.put("epoch", lane.epoch());
      }
    }
    if (lane.earlySeq() > 0) {
      json.put("early_seq", lane.earlySeq());
    }
    if (lane.index() == 0 && capture.events() != null) {
      json.put("events", true);
    }
    if (lane.live()) {
      json.put("live", true);
    }
    if (lane.freshSeq() > 0) {
      json.put("fresh_seq", lane.freshSeq());
    }
    if (capture.placement().family() && capture.shape().attachment() != null) {
      capture.sinkKey().ifPresent(key -> json.put(QUALIFIED_KEY, key.qualified()));
    }
    describe(capture.shape(), json);
    nameParents(lane.attachment(), json);
    if (lane.earlyShape() != null) {
      describe(lane.earlyShape(), json.putObject("early"));
    }
    if (lane.alteration() != null) {
      json.set(ALTER, AlterationJson.write(lane.alteration(), capture.shape()));
    }
    dealing(lane).ifPresent(one -> json.set(DEALING, JsonMapper.shared().valueToTree(one)));
    if (lane.lastReport() != null) {
      json.set(LAST_REPORT, JsonMapper.shared().readTree(ProgressJson.encode(lane.lastReport())));
    }
    if (!lane.relations().isEmpty()) {
      lane.relations().forEach(json.putArray(RELATIONS)::add);
    }
    sink.key().write(Slice.utf8(capture.name().toString()));
    sink.value().write(Slice.of(JsonMapper.shared().writeValueAsBytes(json)));
    sink.finish(seq, pos);
  }

  /** An empty list says that it is no partition. There is none if that is not known. */
  private static void nameParents(@Nullable Attachment attachment, ObjectNode json) {
    if (attachment != null && (attachment.root() == 0 || !attachment.parents().isEmpty())) {
      ArrayNode parents = json.putArray("parents");
      attachment
          .parents()
          .forEach(one -> parents.addObject().put("schema", one.schema()).put("name", one.table()));
    }
    if (attachment != null && !attachment.ancestors().isEmpty()) {
      attachment.ancestors().forEach(json.putArray("ancestors")::add);
    }
  }

  /** A lane that an earlier release has started tells it only once DDL has changed its table. */
  private static Optional<Dealing> dealing(Lane lane) {
    Capture capture = lane.capture();
    boolean isDealt = capture.hashes() != null && capture.hashes().dealt();
    boolean isAltered = lane.earlyShape() != null && capture.shape().relation() != 0;
    return lane.index() == 0 && (isDealt || isAltered) ? capture.dealing() : Optional.empty();
  }

  record Keys(Shape shape, @Nullable Dealing dealing) {}

  /** Empty unless the record is of the first of a debezium table's several lanes. */
  static Optional<Keys> keys(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    if (json.path("lane").asInt(0) != 0
        || json.path("lanes").asInt(1) == 1
        || !format(json).hasKeyedSinks()) {
      return Optional.empty();
    }
    return Optional.of(
        new Keys(
            shape(json),
            json.has(DEALING)
                ? JsonMapper.shared().treeToValue(json.get(DEALING), Dealing.class)
                : null));
  }

  /** Empty unless the record is of a debezium table. */
  static Optional<Shape> shapeForKeyedSinks(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    return format(json).hasKeyedSinks() ? Optional.of(shape(json)) : Optional.empty();
  }

  /** Whether a leaf's Kafka keys name it. Empty if it has none, or the record does not say. */
  static Optional<Boolean> qualifiesKeys(Slice value) {
    return JsonMapper.shared()
        .readTree(value.toArray())
        .optional(QUALIFIED_KEY)
        .map(JsonNode::asBoolean);
  }

  private static Format format(JsonNode json) {
    return Format.valueOf(json.path("format").asString().toUpperCase(Locale.ROOT));
  }

  /** What progress last said of the lane, if this record is the one with which it was forgotten. */
  public static Optional<ShardProgress> lastReport(Slice value) {
    return JsonMapper.shared()
        .readTree(value.toArray())
        .optional(LAST_REPORT)
        .map(report -> ProgressJson.decode(JsonMapper.shared().writeValueAsBytes(report)));
  }

  /** Of the lanes that ended with this record. A report names only a lane's last relation. */
  public static Stream<Tombstone> tombstones(Slice value) {
    return lastReport(value).stream()
        .flatMap(report -> report.lanes().stream())
        .map(lane -> {
          Stream<Long> listed =
              JsonMapper.shared()
                  .readTree(value.toArray())
                  .path(RELATIONS)
                  .valueStream()
                  .map(JsonNode::asLong);
          List<Long> relations =
              Stream.concat(listed, Stream.of(lane.relation())).distinct().toList();
          return lane.raiseAsEnded(Tombstone.of(lane.placement(), relations));
        });
  }

  /**
   * The columns and key that a record gives its table's topic, which suffice to read the records
   * there. Empty for a last report.
   */
  public static Optional<Shape> shape(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    return json.has(LAST_REPORT) ? Optional.empty() : Optional.of(shape(json));
  }

  /** What the lane's rows have undergone where the record begins to hold. */
  public static Optional<Alteration> alteration(Slice value) {
    return JsonMapper.shared().readTree(value.toArray()).optional(ALTER).map(AlterationJson::read);
  }

  /** That of the table which it describes; zero if the release that wrote it gave none. */
  public static long relation(Slice value) {
    return JsonMapper.shared().readTree(value.toArray()).path("relation").asLong(0);
  }

  /** The id of each column, in order; zero if the release that wrote it gave none. */
  public static List<Integer> columnIds(Slice value) {
    JsonNode columns = JsonMapper.shared().readTree(value.toArray()).path("columns");
    return columns.valueStream().map(column -> column.path("id").asInt(0)).toList();
  }

  /** The position in the source's log at which it was written. */
  public static long pos(Slice value) {
    return JsonMapper.shared().readTree(value.toArray()).path("pos").asLong(0);
  }

  /** The names in its early records, if those have a shape of their own. */
  public static List<String> earlyColumns(Slice value) {
    JsonNode columns = JsonMapper.shared().readTree(value.toArray()).path("early").path("columns");
    return columns.valueStream().map(column -> column.path("name").asString()).toList();
  }

  /** The lane that a record is of, and whether it has retired with it. */
  public record Subject(TableName table, int placement, int lane, boolean retired) {}

  public static Subject subject(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    return new Subject(
        table(json),
        json.path("placement").asInt(0),
        json.path("lane").asInt(0),
        lastReport(value).stream()
            .flatMap(report -> report.lanes().stream())
            .anyMatch(lane -> lane.state() == TableState.RETIRED));
  }

  /** Where in its table's topic a record begins to hold. */
  public record Place(String topic, int partition, long seq) {}

  public static Place place(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    return new Place(
        json.path("topic").asString(), json.path("partition").asInt(), json.path("seq").asLong());
  }

  /** The higher of the two seqs from which a record holds. */
  public static long seq(Slice value) {
    JsonNode json = JsonMapper.shared().readTree(value.toArray());
    return Math.max(json.path("seq").asLong(0), json.path("early_seq").asLong(0));
  }

  /** Whether it only ends a table that was never described, and so tells nothing of its topic. */
  public static boolean isBare(JsonNode record) {
    return record.has(LAST_REPORT)
        && record.path("columns").isEmpty()
        && !record.path(LAST_REPORT).at("/lanes/0").has("format");
  }

  /** The lane that ended with this record, if one did. */
  public static Optional<Lane> ended(Slice value) {
    return lastReport(value)
        .map(report -> {
          JsonNode json = JsonMapper.shared().readTree(value.toArray());
          LaneProgress last = report.lanes().getFirst();
          // The report of a lane that was never started has no settings.
          Settings settings = requireNonNullElse(last.settings(), Settings.of(format(json)));
          Capture capture = new Capture(shape(json), last.placement(), settings, List.of());
          return new Lane(capture, last.lane(), json.path("fresh_seq").asLong(0), report);
        });
  }

  private static Shape shape(JsonNode json) {
    List<Column> columns =
        json.path("columns")
            .valueStream()
            .map(one ->
                new Column(
                    0,
                    one.path("name").asString(),
                    one.path("type").asString(),
                    Column.Kind.valueOf(one.path("kind").asString().toUpperCase(Locale.ROOT)),
                    Column.Order.NONE,
                    one.path("nullable").asBoolean(),
                    one.path("labels").valueStream().map(JsonNode::asString).toList(),
                    one.optional(DELIMITER).map(text -> text.asString().charAt(0)).orElse(null)))
            .toList();
    List<String> names = columns.stream().map(Column::name).toList();
    List<Integer> key =
        json.path("key").valueStream().map(name -> names.indexOf(name.asString())).toList();
    return new Shape(table(json), 0, 0, columns, key, List.of());
  }

  private static TableName table(JsonNode json) {
    return new TableName(json.path("schema").asString(), json.path("name").asString());
  }

  private static void describe(Shape shape, ObjectNode json) {
    ArrayNode described = json.putArray("columns");
    for (Column column : shape.columns()) {
      ObjectNode one =
          described
              .addObject()
              .put("name", column.name())
              .put("type", column.type())
              .put("kind", lowerCase(column.kind()))
              .put("nullable", column.nullable());
      if (column.id() != 0) {
        one.put("id", column.id());
      }
      if (column.delimiter() != null) {
        one.put(DELIMITER, column.delimiter().toString());
      }
      if (!column.labels().isEmpty()) {
        column.labels().forEach(one.putArray("labels")::add);
      }
    }
    ArrayNode key = json.putArray("key");
    shape.key().forEach(column -> key.add(shape.columns().get(column).name()));
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
