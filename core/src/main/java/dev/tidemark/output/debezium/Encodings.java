package dev.tidemark.output.debezium;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.IntegerType;
import dev.tidemark.output.json.JsonValue;
import dev.tidemark.output.json.PlainValue;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Picks each column's encoding by the name that PostgreSQL gives its type. */
final class Encodings {
  /** A longer number is part of a name that a user gave a type. */
  private static final Pattern MODIFIERS = Pattern.compile("\\((\\d{1,9})(?:,(-?\\d{1,9}))?\\)");

  private static final JsonValue TEXT = new PlainValue(Column.Kind.TEXT);
  private static final JsonValue INTEGER = new PlainValue(Column.Kind.INTEGER);
  private static final int MICROS_DIGITS = 6;

  private Encodings() {}

  /** For all but a key's schema. */
  static Encoding of(Column column, boolean decimalStrings) {
    return of(column, decimalStrings, true);
  }

  static Encoding of(Column column, boolean decimalStrings, boolean keyPrecision) {
    if (!column.labels().isEmpty()) {
      Encoding bare = Encoding.named("string", "io.debezium.data.Enum", TEXT);
      return bare.withParameters("allowed", String.join(",", column.labels())).inKeysAs(bare);
    }
    String type = column.type();
    if (type.endsWith("[]")) {
      Encoding item =
          of(type.substring(0, type.length() - 2), Column.Kind.TEXT, decimalStrings, keyPrecision);
      return Lists.of(item, Objects.requireNonNullElse(column.delimiter(), ','));
    }
    return of(type, column.kind(), decimalStrings, keyPrecision);
  }

  static Encoding of(IntegerType type) {
    String name =
        switch (type) {
          case SMALLINT -> "int16";
          case INTEGER -> "int32";
          case BIGINT -> "int64";
        };
    return Encoding.plain(name, INTEGER);
  }

  private static Encoding of(
      String type, Column.Kind kind, boolean decimalStrings, boolean keyPrecision) {
    Matcher modifiers = MODIFIERS.matcher(type);
    boolean sized = modifiers.find();
    int size = sized ? Integer.parseInt(modifiers.group(1)) : -1;
    int scale = sized && modifiers.group(2) != null ? Integer.parseInt(modifiers.group(2)) : 0;
    int digits = sized ? size : MICROS_DIGITS;
    String name = modifiers.replaceFirst("");
    return switch (name) {
      case "smallint" -> of(IntegerType.SMALLINT);
      case "integer" -> of(IntegerType.INTEGER);
      case "bigint", "oid" -> of(IntegerType.BIGINT);
      case "boolean" -> byKind(Column.Kind.BOOLEAN);
      case "real" -> Numbers.floating("float");
      case "double precision" -> Numbers.floating("double");
      case "numeric" ->
          decimalStrings
              ? Numbers.decimalString()
              : sized ? Numbers.decimal(size, scale, keyPrecision) : Numbers.variableDecimal();
      case "money" -> Numbers.money(decimalStrings);
      case "bytea" -> Numbers.bytes();
      case "bit" -> size == 1 ? Numbers.bit() : Numbers.bits(size);
      case "bit varying" -> Numbers.bits(sized ? size : Integer.MAX_VALUE);
      case "date" -> Times.date();
      case "time without time zone" -> Times.time(digits);
      case "time with time zone" -> Times.zonedTime();
      case "timestamp without time zone" -> Times.timestamp(digits);
      case "timestamp with time zone" -> Times.zonedTimestamp(digits);
      case "uuid" -> Encoding.named("string", "io.debezium.data.Uuid", TEXT);
      case "json", "jsonb" -> Encoding.named("string", "io.debezium.data.Json", TEXT);
      case "point" -> Numbers.point();
      case "tsvector" -> Encoding.named("string", "io.debezium.data.Tsvector", TEXT);
      case "xml" -> Encoding.named("string", "io.debezium.data.Xml", TEXT);
      default -> isInterval(name) ? Times.interval() : byKind(kind);
    };
  }

  private static boolean isInterval(String name) {
    return name.equals("interval") || name.startsWith("interval ");
  }

  private static Encoding byKind(Column.Kind kind) {
    String type =
        switch (kind) {
          case INTEGER -> "int64";
          case BOOLEAN -> "boolean";
          case TEXT -> "string";
        };
    return Encoding.plain(type, new PlainValue(kind));
  }
}
