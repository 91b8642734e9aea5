package dev.tidemark.store.rows;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.StoreException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Month;
import java.time.Year;
import org.jspecify.annotations.Nullable;

/** Checks values, and encodes them so that their bytes sort as the values do, NULL first. */
public final class Values {
  private static final int MAX_DECIMAL_LENGTH = 1_000;
  private static final String DATE = "0000-00-00";
  private static final String TIME = "0000-00-00 00:00:00";

  private Values() {}

  /** Whether this is the one text that the type has for some value. */
  public static boolean isValid(ColumnType type, Slice text) {
    return switch (type) {
      case INTEGER -> isInteger(text);
      case BOOLEAN -> text.length() == 1 && (at(text, 0) == 't' || at(text, 0) == 'f');
      case DECIMAL -> isDecimal(text);
      case DATE -> text.length() == DATE.length() && fits(text, DATE) && isDay(text);
      case TIMESTAMP -> isTimestamp(text);
      case TEXT, JSON -> isText(text);
    };
  }

  /** The bytes of a value that a client gave. */
  public static Slice checked(ColumnType type, String value) {
    Slice text = Slice.utf8(value);
    if (!isValid(type, text)) {
      throw StoreException.invalid("a value is not a valid " + type);
    }
    return text;
  }

  /** No value's encoding begins with another's, so several can follow each other in a key. */
  public static void writeOrdered(ByteWriter out, ColumnType type, @Nullable Slice text) {
    out.writeByte(text == null ? 0 : 1);
    if (text == null) {
      return;
    }
    switch (type) {
      case INTEGER -> out.writeLong(parseInteger(text) ^ Long.MIN_VALUE);
      case DECIMAL -> writeDecimal(out, new BigDecimal(text.text()).stripTrailingZeros());
      case BOOLEAN, DATE, TIMESTAMP, TEXT, JSON -> {
        out.write(text);
        out.writeByte(0);
      }
    }
  }

  public static Slice ordered(ColumnType type, Slice text) {
    ByteWriter out = new ByteWriter(16);
    writeOrdered(out, type, text);
    return out.slice();
  }

  private static long parseInteger(Slice text) {
    boolean negative = at(text, 0) == '-';
    long value = number(text, negative ? 1 : 0, text.length());
    return negative ? -value : value;
  }

  private static void writeDecimal(ByteWriter out, BigDecimal value) {
    out.writeByte(2 + value.signum());
    int start = out.length();
    BigInteger digits = value.unscaledValue().abs();
    out.writeInt((value.precision() - value.scale()) ^ Integer.MIN_VALUE);
    out.write(Slice.utf8(digits.toString()));
    out.writeByte(0);
    for (int index = start; value.signum() < 0 && index < out.length(); index++) {
      out.array()[index] = (byte) ~out.array()[index];
    }
  }

  private static boolean isInteger(Slice text) {
    if (wholePartEnd(text) != text.length() || (at(text, 0) == '-' && at(text, 1) == '0')) {
      return false;
    }
    return text.length() < 19
        || (text.length() <= 20 && new BigInteger(text.text()).bitLength() < Long.SIZE);
  }

  private static boolean isDecimal(Slice text) {
    int point = wholePartEnd(text);
    if (point < 0 || text.length() > MAX_DECIMAL_LENGTH) {
      return false;
    }
    return point == text.length()
        || (at(text, point) == '.'
            && point + 1 < text.length()
            && digitsEnd(text, point + 1) == text.length());
  }

  /** The index after an optional minus and digits with no leading zero, or -1. */
  private static int wholePartEnd(Slice text) {
    int start = at(text, 0) == '-' ? 1 : 0;
    int end = digitsEnd(text, start);
    return end == start || (at(text, start) == '0' && end > start + 1) ? -1 : end;
  }

  private static boolean isTimestamp(Slice text) {
    if (!fits(text, TIME) || !isDay(text)) {
      return false;
    }
    int zone = TIME.length();
    if (at(text, zone) == '.') {
      zone = digitsEnd(text, zone + 1);
      if (at(text, zone - 1) <= '0' || zone > TIME.length() + 7) {
        return false;
      }
    }
    return number(text, 11, 13) < 24
        && number(text, 14, 16) < 60
        && number(text, 17, 19) < 60
        && text.length() == zone + 3
        && at(text, zone) == '+'
        && at(text, zone + 1) == '0'
        && at(text, zone + 2) == '0';
  }

  private static boolean isDay(Slice text) {
    long year = number(text, 0, 4);
    int month = (int) number(text, 5, 7);
    long day = number(text, 8, 10);
    return year > 0
        && month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(year));
  }

  private static boolean isText(Slice text) {
    boolean ascii = true;
    for (int index = text.offset(); index < text.end(); index++) {
      if (text.array()[index] == 0) {
        return false;
      }
      ascii &= text.array()[index] > 0;
    }
    return ascii || Slice.utf8(text.text()).equals(text);
  }

  /** Whether the text begins like the pattern, in which a zero stands for any digit. */
  private static boolean fits(Slice text, String pattern) {
    for (int index = 0; index < pattern.length(); index++) {
      char wanted = pattern.charAt(index);
      if (wanted == '0' ? !isDigit(at(text, index)) : at(text, index) != wanted) {
        return false;
      }
    }
    return true;
  }

  private static long number(Slice text, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      value = value * 10 + (at(text, index) - '0');
    }
    return value;
  }

  private static int digitsEnd(Slice text, int start) {
    int end = start;
    while (isDigit(at(text, end))) {
      end++;
    }
    return end;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  /** Zero past the end. */
  private static int at(Slice text, int index) {
    return index < text.length() ? text.array()[text.offset() + index] : 0;
  }
}
