package dev.tidemark.source.postgres.read;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.connection.Wire;
import java.time.LocalDate;
import java.util.Optional;

/**
 * The types whose binary form is turned here into the very text that the server would print, and so
 * into that of the log.
 */
enum BinaryType {
  TEXT,
  JSONB,
  BOOLEAN,
  SMALLINT,
  INTEGER,
  BIGINT,
  NUMERIC,
  UUID,
  DATE,
  TIMESTAMP,
  TIMESTAMPTZ;

  private static final long EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  /** A numeric comes in groups of this many digits. */
  private static final int GROUP = 4;

  private static final Slice INFINITY = Slice.utf8("infinity");
  private static final Slice MINUS_INFINITY = Slice.utf8("-infinity");
  private static final Slice UTC = Slice.utf8("+00");
  private static final Slice BC = Slice.utf8(" BC");

  static Optional<BinaryType> of(Attribute column) {
    return Optional.ofNullable(
        switch (column.base()) {
          case "text", "character varying", "character", "json" -> TEXT;
          case "jsonb" -> JSONB;
          case "boolean" -> BOOLEAN;
          case "smallint" -> SMALLINT;
          case "integer" -> INTEGER;
          case "bigint" -> BIGINT;
          case "numeric" -> NUMERIC;
          case "uuid" -> UUID;
          case "date" -> DATE;
          case "timestamp without time zone" -> TIMESTAMP;
          case "timestamp with time zone" -> TIMESTAMPTZ;
          default -> null;
        });
  }

  /** Reads the beginning of a value, and returns how many bytes are left. Those are plain text. */
  int print(Wire in, int length, ByteWriter out) {
    int leftAfter = in.bodyBytesLeft() - length;
    switch (this) {
      case TEXT -> {}
      case JSONB -> {
        if (in.readByte() != 1) {
          throw new SourceException("the server sends jsonb in an unknown form");
        }
      }
      case BOOLEAN -> out.writeByte(in.readByte() == 0 ? 'f' : 't');
      case SMALLINT -> Decimal.write(out, in.readShort());
      case INTEGER -> Decimal.write(out, in.readInt());
      case BIGINT -> Decimal.write(out, in.readLong());
      case NUMERIC -> {
        numeric(in, out);
        // The server prints no group beyond the scale either.
        in.skip(in.bodyBytesLeft() - leftAfter);
      }
      case UUID ->
          out.write(Slice.utf8(new java.util.UUID(in.readLong(), in.readLong()).toString()));
      case DATE -> date(in.readInt(), out);
      case TIMESTAMP, TIMESTAMPTZ -> timestamp(in.readLong(), out);
    }
    return in.bodyBytesLeft() - leftAfter;
  }

  private static void numeric(Wire in, ByteWriter out) {
    int groups = in.readShort() & 0xFFFF;
    int lastWhole = in.readShort();
    int sign = in.readShort() & 0xFFFF;
    int scale = in.readShort();
    if (sign >= 0xC000) {
      out.write(Slice.utf8(sign == 0xC000 ? "NaN" : sign == 0xD000 ? "Infinity" : "-Infinity"));
      return;
    }
    if (sign != 0) {
      out.writeByte('-');
    }
    Decimal.write(out, lastWhole < 0 || groups == 0 ? 0 : in.readShort());
    for (int group = 1; group <= lastWhole; group++) {
      digits(group < groups ? in.readShort() : 0, GROUP, out);
    }
    if (scale > 0) {
      out.writeByte('.');
      int end = out.length() + scale;
      for (int group = lastWhole + 1; out.length() < end; group++) {
        digits(group >= 0 && group < groups ? in.readShort() : 0, GROUP, out);
      }
      out.setLength(end);
    }
  }

  private static void date(int days, ByteWriter out) {
    if (days == Integer.MAX_VALUE || days == Integer.MIN_VALUE) {
      out.write(days > 0 ? INFINITY : MINUS_INFINITY);
    } else if (day(days, out)) {
      out.write(BC);
    }
  }

  private void timestamp(long micros, ByteWriter out) {
    if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
      out.write(micros > 0 ? INFINITY : MINUS_INFINITY);
      return;
    }
    boolean isBc = day(Math.floorDiv(micros, MICROS_PER_DAY), out);
    int seconds = (int) (Math.floorMod(micros, MICROS_PER_DAY) / 1_000_000);
    pair(' ', seconds / 3600, out);
    pair(':', seconds / 60 % 60, out);
    pair(':', seconds % 60, out);
    int fraction = Math.floorMod(micros, 1_000_000);
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      out.writeByte('.');
      digits(fraction, width, out);
    }
    if (this == TIMESTAMPTZ) {
      out.write(UTC);
    }
    if (isBc) {
      out.write(BC);
    }
  }

  /** Returns whether it lies before the year 1. */
  private static boolean day(long days, ByteWriter out) {
    LocalDate date = LocalDate.ofEpochDay(EPOCH_DAY + days);
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    digits(year, Math.max(4, Decimal.length(year)), out);
    pair('-', date.getMonthValue(), out);
    pair('-', date.getDayOfMonth(), out);
    return date.getYear() <= 0;
  }

  private static void pair(char separator, int value, ByteWriter out) {
    out.writeByte(separator);
    digits(value, 2, out);
  }

  private static void digits(int value, int width, ByteWriter out) {
    byte[] target = out.reserve(width);
    int start = out.length();
    for (int at = start + width - 1, rest = value; at >= start; at--, rest /= 10) {
      target[at] = (byte) ('0' + rest % 10);
    }
    out.setLength(start + width);
  }
}
