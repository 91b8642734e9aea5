package dev.tidemark.output.debezium;

import static java.time.temporal.ChronoField.MICRO_OF_SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Debezium's encodings of dates and times, from the source's ISO text in UTC. */
final class Times {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final int MILLIS_DIGITS = 3;
  private static final int MICROS_DIGITS = 6;

  /** A year of 365.25 days, as Debezium has it. */
  private static final long MICROS_PER_MONTH = MICROS_PER_DAY * 36_525 / 1_200;

  /** What Debezium gives for infinity and minus infinity, by unit. */
  private static final Infinities DAYS = new Infinities("2146033979", "-2147472691");

  private static final Infinities MILLIS =
      new Infinities("9223372036825200000", "-9223372036832400000");
  private static final Infinities MICROS =
      new Infinities(String.valueOf(Long.MAX_VALUE), String.valueOf(Long.MIN_VALUE));
  private static final Infinities ZONED = new Infinities("\"infinity\"", "\"-infinity\"");

  private static final Pattern MOMENT =
      Pattern.compile("(\\d{4,7})-(\\d\\d)-(\\d\\d)(?: ([0-9:.]+))?(?:\\+00)?( BC)?");
  private static final Pattern CLOCK =
      Pattern.compile("(\\d+):(\\d\\d):(\\d\\d)(?:\\.(\\d{1,6}))?");
  private static final Pattern ZONED_CLOCK = Pattern.compile("([0-9:.]+)([+-][0-9:]+)");
  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?:([+-]?\\d+) years? ?)?(?:([+-]?\\d+) mons? ?)?(?:([+-]?\\d+) days? ?)?(?:([+-]?)([0-9:.]+))?");

  private record Infinities(String above, String below) {
    Function<String, String> or(Function<String, String> finite) {
      return text ->
          text.equals("infinity") ? above : text.equals("-infinity") ? below : finite.apply(text);
    }
  }

  private Times() {}

  static Encoding date() {
    return Encoding.named(
        "int32",
        "io.debezium.time.Date",
        new Converted(
            DAYS.or(
                text -> String.valueOf(Math.toIntExact(moment(text).toLocalDate().toEpochDay()))),
            json -> LocalDate.ofEpochDay(Long.parseLong(json)).toString()));
  }

  static Encoding time(int digits) {
    long unit = unitMicros(digits);
    Converted value =
        new Converted(
            text -> String.valueOf(clockMicros(text) / unit),
            json -> clock(Long.parseLong(json) * unit));
    return digits <= MILLIS_DIGITS
        ? Encoding.named("int32", "io.debezium.time.Time", value)
        : Encoding.named("int64", "io.debezium.time.MicroTime", value);
  }

  static Encoding timestamp(int digits) {
    long unit = unitMicros(digits);
    Converted value =
        new Converted(
            (digits <= MILLIS_DIGITS ? MILLIS : MICROS).or(text -> epochUnits(moment(text), unit)),
            json -> {
              long micros = Math.multiplyExact(Long.parseLong(json), unit);
              return LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY))
                  + " "
                  + clock(Math.floorMod(micros, MICROS_PER_DAY));
            });
    String name = digits <= MILLIS_DIGITS ? "Timestamp" : "MicroTimestamp";
    int kept = digits <= MILLIS_DIGITS ? MILLIS_DIGITS : MICROS_DIGITS;
    return Encoding.named(
        "int64", "io.debezium.time." + name, new UsualTimestamps(value, false, kept));
  }

  /** Such as {@code 2027-01-05T14:02:23.250000Z}, with as many digits as the column has. */
  static Encoding zonedTimestamp(int digits) {
    Function<String, String> iso =
        text -> {
          LocalDateTime moment = moment(text);
          String seconds = clock(moment.toLocalTime().toSecondOfDay() * MICROS_PER_SECOND);
          String fraction =
              digits == 0 ? "" : "." + fraction(moment.get(MICRO_OF_SECOND)).substring(0, digits);
          return '"' + moment.toLocalDate().toString() + 'T' + seconds + fraction + "Z\"";
        };
    Function<String, String> back =
        json -> {
          String text = Converted.unquote(json);
          int split = text.indexOf('T');
          return split < 0 || !text.endsWith("Z")
              ? text
              : text.substring(0, split)
                  + " "
                  + clock(clockMicros(text.substring(split + 1, text.length() - 1)))
                  + "+00";
        };
    return Encoding.named(
        "string",
        "io.debezium.time.ZonedTimestamp",
        new UsualTimestamps(new Converted(ZONED.or(iso), back), true, digits));
  }

  static Encoding zonedTime() {
    Function<String, String> inUtc =
        text -> {
          Matcher parts = match(ZONED_CLOCK, text);
          long micros =
              clockMicros(parts.group(1))
                  - ZoneOffset.of(parts.group(2)).getTotalSeconds() * MICROS_PER_SECOND;
          return '"' + clock(Math.floorMod(micros, MICROS_PER_DAY)) + "Z\"";
        };
    return Encoding.named("string", "io.debezium.time.ZonedTime", new Converted(inUtc, null));
  }

  /** The source's text is like {@code 1 year 2 mons -3 days +04:05:06.5}. */
  static Encoding interval() {
    Function<String, String> micros =
        text -> {
          Matcher parts = match(INTERVAL, text);
          long months = 12 * count(parts.group(1)) + count(parts.group(2));
          long clock = parts.group(5) == null ? 0 : clockMicros(parts.group(5));
          long calendar =
              Math.addExact(
                  Math.multiplyExact(months, MICROS_PER_MONTH),
                  Math.multiplyExact(count(parts.group(3)), MICROS_PER_DAY));
          return String.valueOf(
              Math.addExact(calendar, "-".equals(parts.group(4)) ? -clock : clock));
        };
    return Encoding.named("int64", "io.debezium.time.MicroDuration", new Converted(micros, null))
        .orNull();
  }

  private static long unitMicros(int digits) {
    return digits <= MILLIS_DIGITS ? 1_000 : 1;
  }

  private static LocalDateTime moment(String text) {
    Matcher parts = match(MOMENT, text);
    int year = Integer.parseInt(parts.group(1));
    return LocalDate.of(
            parts.group(5) == null ? year : 1 - year,
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3)))
        .atTime(
            LocalTime.ofNanoOfDay(
                parts.group(4) == null ? 0 : clockMicros(parts.group(4)) * 1_000));
  }

  /** The last thirty years that PostgreSQL allows are beyond 64 bits, and show as infinity. */
  private static String epochUnits(LocalDateTime moment, long unitMicros) {
    long seconds = moment.toEpochSecond(ZoneOffset.UTC);
    long perSecond = MICROS_PER_SECOND / unitMicros;
    return seconds >= Long.MAX_VALUE / perSecond
        ? MICROS.above
        : String.valueOf(seconds * perSecond + moment.get(MICRO_OF_SECOND) / unitMicros);
  }

  private static long clockMicros(String text) {
    Matcher parts = match(CLOCK, text);
    long seconds =
        (count(parts.group(1)) * 60 + count(parts.group(2))) * 60 + count(parts.group(3));
    String fraction = Objects.requireNonNullElse(parts.group(4), "");
    return Math.multiplyExact(seconds, MICROS_PER_SECOND)
        + Long.parseLong(fraction + "0".repeat(MICROS_DIGITS - fraction.length()));
  }

  /** With no trailing zeros in the fraction, as the source has it. */
  private static String clock(long micros) {
    long seconds = micros / MICROS_PER_SECOND;
    StringBuilder text = new StringBuilder();
    for (long part : new long[] {seconds / 3_600, seconds / 60 % 60, seconds % 60}) {
      text.append(text.isEmpty() ? "" : ":").append(part < 10 ? "0" : "").append(part);
    }
    if (micros % MICROS_PER_SECOND != 0) {
      text.append('.').append(fraction(micros % MICROS_PER_SECOND));
      while (text.charAt(text.length() - 1) == '0') {
        text.setLength(text.length() - 1);
      }
    }
    return text.toString();
  }

  private static String fraction(long micros) {
    return String.valueOf(MICROS_PER_SECOND + micros).substring(1);
  }

  private static long count(@Nullable String digits) {
    return digits == null ? 0 : Long.parseLong(digits);
  }

  private static Matcher match(Pattern pattern, String text) {
    Matcher parts = pattern.matcher(text);
    if (!parts.matches()) {
      throw new DateTimeException("not in the expected form");
    }
    return parts;
  }
}
