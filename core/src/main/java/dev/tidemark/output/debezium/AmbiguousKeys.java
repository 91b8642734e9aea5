package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Cells;
import dev.tidemark.output.json.JsonText;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps Kafka keys distinct where Debezium's encoding gives a few values of a type alike. Those get
 * the source's text as a further member of the key, so every other key stays as Debezium has it.
 */
final class AmbiguousKeys {
  private static final String BITS = "bit varying";
  private static final Pattern LEADING_ZERO = Pattern.compile("0");
  private static final Pattern INFINITE = Pattern.compile("-?Infinity");

  /** The years in which microseconds pass 64 bits. */
  private static final Pattern LAST_YEARS = Pattern.compile("2942\\d\\d-");

  /** The encoding counts a day as 24 hours, and a month as about 30 days. */
  private static final Pattern DAYS_OR_MORE = Pattern.compile(".* (year|mon|day)");

  private static final Pattern NOT_IN_UTC = Pattern.compile("(?!.*\\+00$)|24");
  private static final Pattern ANY = Pattern.compile("");

  private record Suspect(int column, Pattern beginning, Slice member) {}

  private final List<Suspect> suspects = new ArrayList<>();

  AmbiguousKeys(Shape shape, Settings settings) {
    for (int index : settings.hasFormerKeys() ? List.<Integer>of() : shape.key()) {
      Column column = shape.columns().get(index);
      Pattern beginning =
          switch (typeOf(column)) {
            case BITS -> LEADING_ZERO;
            case "numeric" -> settings.decimalStrings() ? null : INFINITE;
            case "timestamp without time zone" -> LAST_YEARS;
            case "interval" -> DAYS_OR_MORE;
            case "time with time zone" -> NOT_IN_UTC;
            case BITS + "[]", "interval[]", "time with time zone[]" -> ANY;
            case "numeric[]" -> settings.decimalStrings() ? null : ANY;
            default -> null;
          };
      if (beginning != null) {
        Slice member = Slice.utf8("," + JsonText.quote("__text_" + column.name()) + ":");
        suspects.add(new Suspect(index, beginning, member));
      }
    }
  }

  /** Half of all strings of bits are among those values. Those of other types are extremes. */
  static boolean areUsualIn(Shape shape) {
    return shape.key().stream().anyMatch(index -> typeOf(shape.columns().get(index)).equals(BITS));
  }

  boolean isEmpty() {
    return suspects.isEmpty();
  }

  private static String typeOf(Column column) {
    return column
        .type()
        .replaceFirst("\\(\\d+\\)", "")
        .replaceFirst("^interval [a-z ]+", "interval");
  }

  /** {@code out} ends with the key's object. */
  void tellApart(ByteWriter out, Cells cells) {
    for (Suspect suspect : suspects) {
      if (!cells.isNull(suspect.column())
          && suspect.beginning().matcher(cells.slice(suspect.column()).text()).lookingAt()) {
        out.setLength(out.length() - 1);
        out.write(suspect.member());
        JsonText.write(out, cells.slice(suspect.column()));
        out.writeByte('}');
      }
    }
  }
}
