package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonValue;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;

/**
 * Writes timestamps like {@code 2027-01-05 14:02:23.25+00} straight from their bytes. Nearly every
 * table has some, and {@code general} takes longer over one than the rest of its record takes.
 *
 * @param general gives the same bytes, and takes whatever is unusual or cannot be read back
 * @param zoned whether the text ends in {@code +00} and becomes ISO text, rather than a number
 * @param digits of the fraction in that text or number
 */
record UsualTimestamps(JsonValue general, boolean zoned, int digits) implements JsonValue {
  private static final String FORM = "0000-00-00 00:00:00.000000";
  private static final int DATE_BYTES = FORM.indexOf(' ');
  private static final int WHOLE_BYTES = FORM.indexOf('.');
  private static final byte[] UTC = {'+', '0', '0'};

  @Override
  public boolean write(ByteWriter out, byte[] text, int start, int end) {
    int length = end - start - (zoned ? UTC.length : 0);
    if (!hasForm(text, start, length)
        || !exists(text, start)
        || (zoned && !Arrays.equals(text, start + length, end, UTC, 0, UTC.length))) {
      return general.write(out, text, start, end);
    }
    if (zoned) {
      writeText(out, text, start, length);
    } else {
      writeNumber(out, text, start, length);
    }
    return true;
  }

  @Override
  public Slice read(JsonScanner in) {
    return general.read(in);
  }

  private boolean hasForm(byte[] text, int start, int length) {
    int fraction = length - WHOLE_BYTES - 1;
    boolean fits =
        length == WHOLE_BYTES
            || (fraction > 0 && fraction <= digits && text[start + length - 1] != '0');
    for (int at = 0; fits && at < length; at++) {
      byte found = text[start + at];
      fits = FORM.charAt(at) == '0' ? found >= '0' && found <= '9' : found == FORM.charAt(at);
    }
    return fits;
  }

  private static boolean exists(byte[] text, int start) {
    int month = pair(text, start + 5);
    int day = pair(text, start + 8);
    return month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(year(text, start)))
        && pair(text, start + 11) < 24
        && pair(text, start + 14) < 60
        && pair(text, start + 17) < 60;
  }

  private void writeText(ByteWriter out, byte[] text, int start, int length) {
    out.writeByte('"');
    out.write(text, start, DATE_BYTES);
    out.writeByte('T');
    out.write(text, start + DATE_BYTES + 1, length - DATE_BYTES - 1);
    for (int at = length; digits > 0 && at <= WHOLE_BYTES + digits; at++) {
      out.writeByte(FORM.charAt(at));
    }
    out.writeByte('Z');
    out.writeByte('"');
  }

  private void writeNumber(ByteWriter out, byte[] text, int start, int length) {
    long units =
        LocalDate.of(year(text, start), pair(text, start + 5), pair(text, start + 8)).toEpochDay();
    units = units * 24 + pair(text, start + 11);
    units = units * 60 + pair(text, start + 14);
    units = units * 60 + pair(text, start + 17);
    for (int at = WHOLE_BYTES + 1; at <= WHOLE_BYTES + digits; at++) {
      units = units * 10 + (at < length ? text[start + at] - '0' : 0);
    }
    Decimal.write(out, units);
  }

  private static int year(byte[] text, int start) {
    return 100 * pair(text, start) + pair(text, start + 2);
  }

  private static int pair(byte[] text, int at) {
    return 10 * (text[at] - '0') + text[at + 1] - '0';
  }
}
