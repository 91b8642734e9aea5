package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.RowIdentity;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Reads the debezium format, and turns values back into the source's text. It knows integers,
 * booleans, text, decimals, dates and timestamps; a row with another converted type will differ.
 */
final class DebeziumFormat {
  private static final Map<String, String> OPS =
      Map.of("r", "read", "c", "insert", "u", "update", "d", "delete", "t", "truncate");
  private static final Pattern SCALE = Pattern.compile("numeric\\(\\d+,(-?\\d+)\\)");
  private static final DateTimeFormatter TIMESTAMP =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 6, true)
          .toFormatter(Locale.ROOT);

  private DebeziumFormat() {}

  static Decoded decode(byte @Nullable [] key, byte[] value, Columns columns, Images images) {
    JsonNode envelope = payload(value);
    JsonNode source = envelope.required("source");
    Fields fields = new Fields();
    fields.seq = source.required("seq").asLong();
    fields.pos = source.required("lsn").asLong();
    fields.op = OPS.getOrDefault(envelope.required("op").asString(), "");
    fields.count = 1;
    fields.before = row("before", envelope, columns, images);
    fields.after = row("after", envelope, columns, images);
    fields.txid = source.path("txId").asLong(0);
    fields.commitMicros = source.path("ts_us").asLong(0);
    fields.origin = source.path("tidemark_origin").asString(null);
    fields.last = source.path("last").asBoolean(false);
    fields.exact = source.path("exact").asBoolean(false);

    JsonNode row =
        envelope.required(fields.after.identity() == RowIdentity.NONE ? "before" : "after");
    JsonNode keyRow = key == null ? MissingNode.getInstance() : payload(key);
    boolean keyFits =
        fields.op.equals("truncate")
            ? key == null
            : keyRow.size()
                    == columns.key().size() + (keyRow.has("__dbz__physicalTableIdentifier") ? 1 : 0)
                && columns.key().stream()
                    .allMatch(name -> keyRow.path(name).equals(row.path(name)));
    return new Decoded(
        "debezium",
        List.of(fields.toReceived()),
        images.values(),
        keyFits,
        source.has("key_change") && !source.has("lane_change"),
        images.spelt(),
        null);
  }

  private static JsonNode payload(byte[] json) {
    JsonNode root = JsonMapper.shared().readTree(json);
    return root.path("schema").isObject() && root.has("payload") ? root.required("payload") : root;
  }

  /** The source has the text of the values that cannot be turned back, and any former types. */
  private static Images.Image row(String side, JsonNode envelope, Columns columns, Images images) {
    JsonNode row = envelope.required(side);
    if (row.isNull()) {
      return Images.Image.NONE;
    }

    JsonNode texts = envelope.path("source").path(side + "_text");
    JsonNode former = envelope.path("source").path(side + "_types");
    row.forEachEntry((name, value) -> {
      if (value.isNull() && !texts.has(name)) {
        images.addNull();
        return;
      }

      String type = former.path(name).asString(columns.types().getOrDefault(name, ""));
      String text = texts.has(name) ? texts.required(name).asString() : text(value, type);
      if (former.has(name)) {
        images.addFormer(name, text);
      } else {
        images.add(name, kind(value), text);
      }
    });
    return images.finish();
  }

  private static String kind(JsonNode value) {
    if (value.isIntegralNumber()) {
      return "integer";
    }
    if (value.isBoolean()) {
      return "boolean";
    }
    return value.isString() || value.isNull() ? "text" : "encoded";
  }

  private static String text(JsonNode value, String type) {
    if (value.isBoolean()) {
      return value.asBoolean() ? "t" : "f";
    }
    if (value.has("scale")) {
      return decimal(value.required("value"), value.required("scale").asInt());
    }
    if (type.startsWith("numeric(")) {
      Matcher scale = SCALE.matcher(type);
      return decimal(value, scale.matches() ? Integer.parseInt(scale.group(1)) : 0);
    }
    return switch (type) {
      case "date" -> LocalDate.ofEpochDay(value.asLong()).toString();
      case "timestamp with time zone" ->
          TIMESTAMP.format(OffsetDateTime.parse(value.asString())) + "+00";
      case "timestamp without time zone" ->
          TIMESTAMP.format(
              LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC)
                  .plus(value.asLong(), ChronoUnit.MICROS));
      default -> value.isValueNode() ? value.asString() : value.toString();
    };
  }

  private static String decimal(JsonNode base64, int scale) {
    byte[] unscaled = Base64.getDecoder().decode(base64.asString());
    return new BigDecimal(new BigInteger(unscaled), scale).toPlainString();
  }
}
