package dev.tidemark.acceptance.consumer;

import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Decodes the json and debezium formats. */
final class JsonRecords {
  private static final Map<String, String> DEBEZIUM_OPS =
      Map.of("r", "read", "c", "insert", "u", "update", "d", "delete", "t", "truncate");

  private JsonRecords() {}

  static JsonNode parse(byte[] bytes) {
    return JsonMapper.shared().readTree(bytes);
  }

  static Event json(ConsumerRecord<byte[], byte[]> record) {
    JsonNode value = parse(record.value());
    return new Event(
        new Headers(record).lane(),
        value.get("seq").longValue(),
        0,
        value.get("pos").longValue(),
        value.get("op").stringValue(),
        value.path("count").asLong(0),
        row(value.path("before")),
        row(value.path("after")),
        value.hasNonNull("txid") ? value.get("txid").longValue() : null,
        value.path("origin").stringValue(null),
        value.get("last").booleanValue(),
        value.get("exact").booleanValue(),
        key(record),
        record.timestamp(),
        System.currentTimeMillis());
  }

  static Event debezium(ConsumerRecord<byte[], byte[]> record) {
    Headers headers = new Headers(record);
    int part = (int) headers.number("part");
    if (record.value() == null) {
      return new Event(
          headers.lane(),
          headers.number("seq"),
          part,
          headers.number("pos"),
          Event.TOMBSTONE,
          0,
          null,
          null,
          null,
          null,
          false,
          false,
          key(record),
          record.timestamp(),
          System.currentTimeMillis());
    }
    JsonNode value = parse(record.value());
    JsonNode source = value.get("source");
    return new Event(
        headers.lane(),
        source.get("seq").longValue(),
        part,
        source.get("lsn").longValue(),
        DEBEZIUM_OPS.get(value.get("op").stringValue()),
        1,
        debeziumRow(value, "before"),
        debeziumRow(value, "after"),
        source.hasNonNull("txId") ? source.get("txId").longValue() : null,
        source.path("tidemark_origin").stringValue(null),
        source.path("last").asBoolean(false),
        source.path("exact").asBoolean(false),
        key(record),
        record.timestamp(),
        System.currentTimeMillis());
  }

  /** The encoding of a decimal drops its trailing zeros, and the text in source has them. */
  private static Row debeziumRow(JsonNode value, String side) {
    Row row = row(value.path(side));
    for (Map.Entry<String, JsonNode> text : value.get("source").path(side + "_text").properties()) {
      row = row.with(text.getKey(), text.getValue().stringValue());
    }
    return row;
  }

  private static String key(ConsumerRecord<byte[], byte[]> record) {
    return record.key() == null ? null : parse(record.key()).get("id").asString();
  }

  private static Row row(JsonNode object) {
    if (!object.isObject()) {
      return null;
    }
    Map<String, String> cells = new HashMap<>();
    object.forEachEntry((column, cell) -> {
      if (!cell.isNull()) {
        cells.put(column.intern(), text(column, cell));
      }
    });
    return new Row(cells);
  }

  /** Throws if the cell has another JSON type than is documented for its column's. */
  private static String text(String column, JsonNode cell) {
    if (column.equals("amount") && cell.isObject()) {
      BigInteger unscaled =
          new BigInteger(Base64.getDecoder().decode(cell.get("value").stringValue()));
      return new BigDecimal(unscaled, cell.get("scale").intValue()).toPlainString();
    }
    return switch (column) {
      case "id", "depot" -> Long.toString(cell.longValue());
      case "flag" -> cell.booleanValue() ? "t" : "f";
      default -> cell.stringValue();
    };
  }
}
