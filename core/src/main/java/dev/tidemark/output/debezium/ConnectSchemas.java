package dev.tidemark.output.debezium;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.json.JsonText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The schemas that Kafka Connect's JSON converter wants beside each key and value. */
final class ConnectSchemas {
  /** The member with which Debezium's topic router keeps keys of several tables apart. */
  static final String PHYSICAL_TABLE = "__dbz__physicalTableIdentifier";

  private static final String TEXTS =
      "\"type\":\"map\",\"keys\":{\"type\":\"string\",\"optional\":false},"
          + "\"values\":{\"type\":\"string\",\"optional\":false}";

  private static final String SNAPSHOT =
      "{\"type\":\"string\",\"optional\":true,\"name\":\"io.debezium.data.Enum\",\"version\":1,"
          + "\"parameters\":{\"allowed\":\"true,first,first_in_data_collection,"
          + "last_in_data_collection,last,false,incremental\"},"
          + "\"default\":\"false\",\"field\":\"snapshot\"}";

  private final Shape shape;
  private final List<Encoding> encodings;
  private final List<Encoding> keyEncodings;
  private final String prefix;
  private final boolean qualified;

  ConnectSchemas(Capture capture, List<Encoding> encodings) {
    shape = capture.shape();
    qualified = capture.qualifiesKeys();
    this.encodings = encodings;
    keyEncodings =
        capture.settings().plainKeys()
            ? encodings
            : encodings.stream().map(Encoding::inKey).toList();
    prefix =
        capture.settings().pipeline()
            + "."
            + capture.name().schema()
            + "."
            + capture.name().table();
  }

  /** What follows a key's columns in its object: nothing, or the table's own name. */
  String qualifier() {
    return qualified ? "," + JsonText.quote(PHYSICAL_TABLE) + ":" + JsonText.quote(prefix) : "";
  }

  /**
   * Kafka Connect drops a member that the schema lacks. Only a key that has one of the {@code
   * texts} declares it, as a sink may make each field a column of its primary key.
   *
   * @param integers as {@link WidenedKeys#of}
   */
  String key(List<AmbiguousKeys.Member> texts, Map<Integer, IntegerType> integers) {
    List<Encoding> types = new ArrayList<>(keyEncodings);
    integers.forEach((place, type) -> types.set(place, Encodings.of(type)));
    Stream<String> fields =
        Stream.of(
                columns(types, shape.key().stream()),
                fields("string", false, PHYSICAL_TABLE).filter(_ -> qualified),
                texts.stream().map(text -> field(text.name(), "string", false)))
            .flatMap(Function.identity());
    return struct(prefix + ".Key", false, fields) + "}";
  }

  /** Only a record that has {@code lane_change} declares it. */
  String envelope(boolean changesLane) {
    return envelope(
        row("Value", encodings), fields("boolean", true, "lane_change").filter(_ -> changesLane));
  }

  /** For a record whose {@code before} has {@link FormerTypes}. */
  String envelopeAfter(List<Encoding> former) {
    return envelope(row("FormerValue", former), texts("before_types"));
  }

  private String row(String name, List<Encoding> types) {
    return struct(
        prefix + "." + name, true, columns(types, IntStream.range(0, types.size()).boxed()));
  }

  private String envelope(String before, Stream<String> moreOfSource) {
    Stream<String> transaction =
        Stream.of(
            field("id", "string", false),
            field("total_order", "int64", false),
            field("data_collection_order", "int64", false));
    Stream<String> fields =
        Stream.of(
            before + ",\"field\":\"before\"}",
            row("Value", encodings) + ",\"field\":\"after\"}",
            struct("io.debezium.connector.postgresql.Source", false, source(moreOfSource))
                + ",\"version\":1,\"field\":\"source\"}",
            struct("event.block", true, transaction) + ",\"version\":1,\"field\":\"transaction\"}",
            field("op", "string", false),
            field("ts_ms", "int64", true),
            field("ts_us", "int64", true),
            field("ts_ns", "int64", true));
    return struct(prefix + ".Envelope", false, fields) + ",\"version\":2}";
  }

  private static Stream<String> source(Stream<String> more) {
    return Stream.of(
            fields("string", false, "version", "connector", "name", "db", "schema", "table"),
            fields("int64", false, "ts_ms"),
            fields("string", true, "sequence", "origin", "tidemark_origin"),
            Stream.of(SNAPSHOT),
            fields("int64", true, "ts_us", "ts_ns", "txId", "lsn", "xmin", "origin_lsn", "seq"),
            fields("boolean", true, "key_change", "last", "exact"),
            more,
            texts("before_text", "after_text"))
        .flatMap(Function.identity());
  }

  private static Stream<String> texts(String... names) {
    return Stream.of(names)
        .map(name -> "{" + TEXTS + ",\"optional\":true,\"field\":\"" + name + "\"}");
  }

  /**
   * Only the key's columns are required. A sink makes a required field NOT NULL, and then stops
   * when such a column is added to a table with rows, or is dropped.
   */
  private Stream<String> columns(List<Encoding> types, Stream<Integer> indexes) {
    return indexes.map(index -> {
      Column column = shape.columns().get(index);
      return types
          .get(index)
          .field(column.name(), column.nullable() || !shape.key().contains(index));
    });
  }

  /** Leaves the object open. */
  private static String struct(String name, boolean optional, Stream<String> fields) {
    return "{\"type\":\"struct\",\"fields\":[%s],\"optional\":%s,\"name\":%s"
        .formatted(fields.collect(Collectors.joining(",")), optional, JsonText.quote(name));
  }

  private static Stream<String> fields(String type, boolean optional, String... names) {
    return Arrays.stream(names).map(name -> field(name, type, optional));
  }

  private static String field(String name, String type, boolean optional) {
    return "{\"type\":\"%s\",\"optional\":%s,\"field\":%s}"
        .formatted(type, optional, JsonText.quote(name));
  }
}
