package dev.tidemark.output.debezium;

import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Debezium's encodings of numbers, bits and bytes. Kafka Connect shows bytes in Base64. */
final class Numbers {
  static final String PRECISION = "connect.decimal.precision";
  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final Pattern VARIABLE =
      Pattern.compile("\\{\"scale\":(\\d{1,5}),\"value\":(.*)}");
  private static final int MONEY_SCALE = 2;
  private static final Map<String, String> NOT_FINITE =
      Map.of("NaN", "NAN", "Infinity", "POSITIVE_INFINITY", "-Infinity", "NEGATIVE_INFINITY");

  /** PostgreSQL's limit. A key claims it, so that a wider column leaves the key as it is. */
  private static final int MOST_DIGITS = 1000;

  private Numbers() {}

  /** The source's digits are a JSON number as they stand. NaN and the infinities are strings. */
  static Encoding floating(String type) {
    return Encoding.plain(
        type,
        new Converted(
            Numbers::floatingJson, json -> json.startsWith("\"") ? Converted.unquote(json) : json));
  }

  /** {@code keyPrecision} is as in {@code Settings}. */
  static Encoding decimal(int precision, int scale, boolean keyPrecision) {
    Encoding bare =
        Encoding.named(
            "bytes",
            DECIMAL,
            new UsualDecimals(
                new Converted(
                    text -> unscaled(new BigDecimal(text).setScale(scale)),
                    json -> scaled(json, scale)),
                scale));
    IntFunction<Encoding> sized =
        digits ->
            bare.withParameters("scale", String.valueOf(scale), PRECISION, String.valueOf(digits));
    // Debezium's JDBC sink rounds to tens if a decimal has neither a fraction nor a precision.
    Encoding inKeys =
        keyPrecision && scale <= 0
            ? sized.apply(MOST_DIGITS)
            : bare.withParameters("scale", String.valueOf(scale));
    return sized.apply(precision).inKeysAs(inKeys).orNull();
  }

  /** The source's digits, but Debezium's own words for what is no finite number. */
  static Encoding decimalString() {
    return Encoding.plain(
        "string",
        new Converted(
            text -> JsonText.quote(NOT_FINITE.getOrDefault(text, text)), Converted::unquote));
  }

  /** The source's text is like {@code (1.5,2)}. {@code wkb} is the point in well-known binary. */
  static Encoding point() {
    Function<String, String> struct =
        text -> {
          String[] axes = text.substring(1, text.length() - 1).split(",", 2);
          ByteBuffer binary =
              ByteBuffer.allocate(1 + Integer.BYTES + 2 * Double.BYTES)
                  .order(ByteOrder.LITTLE_ENDIAN);
          binary
              .put((byte) 1)
              .putInt(1)
              .putDouble(Double.parseDouble(axes[0]))
              .putDouble(Double.parseDouble(axes[1]));
          return "{\"x\":%s,\"y\":%s,\"wkb\":%s,\"srid\":null}"
              .formatted(floatingJson(axes[0]), floatingJson(axes[1]), base64(binary.array()));
        };
    return Encoding.named("struct", "io.debezium.data.geometry.Point", new Converted(struct, null))
        .with(
            ",\"doc\":\"Geometry (POINT)\",\"fields\":["
                + "{\"type\":\"double\",\"optional\":false,\"field\":\"x\"},"
                + "{\"type\":\"double\",\"optional\":false,\"field\":\"y\"},"
                + "{\"type\":\"bytes\",\"optional\":true,\"field\":\"wkb\"},"
                + "{\"type\":\"int32\",\"optional\":true,\"field\":\"srid\"}]");
  }

  static Encoding variableDecimal() {
    Converted value =
        new Converted(
            text -> {
              BigDecimal stripped = new BigDecimal(text).stripTrailingZeros();
              BigDecimal number = stripped.setScale(Math.max(0, stripped.scale()));
              return "{\"scale\":" + number.scale() + ",\"value\":" + unscaled(number) + "}";
            },
            json -> {
              Matcher parts = VARIABLE.matcher(json);
              JsonScanner.require(parts.matches());
              return scaled(parts.group(2), Integer.parseInt(parts.group(1)));
            });
    return Encoding.named("struct", "io.debezium.data.VariableScaleDecimal", value)
        .with(
            ",\"doc\":\"Variable scaled decimal\","
                + "\"fields\":[{\"type\":\"int32\",\"optional\":false,\"field\":\"scale\"},"
                + "{\"type\":\"bytes\",\"optional\":false,\"field\":\"value\"}]")
        .orNull();
  }

  /** The source's text is like {@code -$1,234.50}. */
  static Encoding money(boolean asString) {
    Function<String, BigDecimal> amount =
        text -> new BigDecimal(text.replace("$", "").replace(",", "")).setScale(MONEY_SCALE);
    return asString
        ? Encoding.plain(
            "string",
            new Converted(amount.andThen(BigDecimal::toPlainString).andThen(JsonText::quote), null))
        : Encoding.named("bytes", DECIMAL, new Converted(amount.andThen(Numbers::unscaled), null))
            .withParameters("scale", String.valueOf(MONEY_SCALE));
  }

  /** The source's text is like {@code \x00ff}. */
  static Encoding bytes() {
    return Encoding.plain("bytes", new Base64Bytes());
  }

  static Encoding bit() {
    return Encoding.plain(
        "boolean",
        new Converted(
            text -> String.valueOf(text.equals("1")), json -> json.equals("true") ? "1" : "0"));
  }

  /** The digits as a little-endian number, in as few bytes as it needs. */
  static Encoding bits(int length) {
    Converted value =
        new Converted(
            text -> {
              BitSet bits = new BitSet();
              for (int bit = 0; bit < text.length(); bit++) {
                bits.set(bit, text.charAt(text.length() - 1 - bit) == '1');
              }
              return base64(bits.toByteArray());
            },
            null);
    return Encoding.named("bytes", "io.debezium.data.Bits", value)
        .withParameters("length", String.valueOf(length));
  }

  private static String floatingJson(String text) {
    return Character.isDigit(text.charAt(text.length() - 1)) ? text : JsonText.quote(text);
  }

  private static String unscaled(BigDecimal number) {
    return base64(number.unscaledValue().toByteArray());
  }

  private static String scaled(String json, int scale) {
    return new BigDecimal(new BigInteger(unbase64(json)), scale).toPlainString();
  }

  private static String base64(byte[] bytes) {
    return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
  }

  private static byte[] unbase64(String json) {
    return Base64.getDecoder().decode(Converted.unquote(json));
  }
}
