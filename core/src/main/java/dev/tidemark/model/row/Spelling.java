package dev.tidemark.model.row;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.Slice;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a type writes a value. A change of type within one spelling leaves a value's text as it is,
 * but for a decimal's trailing zeros, so it leaves the value's hash too.
 */
public enum Spelling {
  PLAIN,
  MONEY,
  ZONED_TIME,
  DATE,
  TIMESTAMP,
  ZONED_TIMESTAMP;

  private static final Pattern MOMENT =
      Pattern.compile("(?<day>\\d+-\\d\\d-\\d\\d)(?<time> [\\d:.]+)?(\\+00)?(?<era> BC|)");

  /** By the source's name for the type. */
  public static Spelling of(String type) {
    return switch (type.replaceFirst("\\(\\d\\)", "")) {
      case "money" -> MONEY;
      case "time with time zone" -> ZONED_TIME;
      case "date" -> DATE;
      case "timestamp without time zone" -> TIMESTAMP;
      case "timestamp with time zone" -> ZONED_TIMESTAMP;
      default -> PLAIN;
    };
  }

  /** Whether a value of the other spelling can be {@linkplain #write written} in this one. */
  public boolean canWrite(Spelling other) {
    return this == other || (isCalendar() && other.isCalendar());
  }

  /** Whether a change to the other spelling goes by a time zone. */
  public boolean shiftsTo(Spelling other) {
    return (this == ZONED_TIMESTAMP) != (other == ZONED_TIMESTAMP);
  }

  /** A date stands for its midnight, and a time with no zone for UTC, as in the debezium format. */
  Slice write(Slice value) {
    if (!isCalendar()) {
      return value;
    }
    Matcher parts = MOMENT.matcher(value.text());
    if (!parts.matches()) {
      return value;
    }
    String time = this == DATE ? "" : requireNonNullElse(parts.group("time"), " 00:00:00");
    String zone = this == ZONED_TIMESTAMP ? "+00" : "";
    return Slice.utf8(parts.group("day") + time + zone + parts.group("era"));
  }

  private boolean isCalendar() {
    return this == DATE || this == TIMESTAMP || this == ZONED_TIMESTAMP;
  }
}
