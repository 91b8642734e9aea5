package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Cells;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.PlainValue;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Kafka keys distinct where Debezium's encoding may give two values alike. Such a value gets
 * the source's text as a further member of the key. Only the types that are known to need none go
 * without, so an encoding that nobody has thought about is safe.
 */
final class AmbiguousKeys {
  /** A decimal has no encoding for these, and Kafka Connect reads such a float as zero. */
  private static final Pattern NOT_FINITE = Pattern.compile("NaN|-?Infinity");

  /** The years in which microseconds pass 64 bits. */
  private static final Pattern LAST_YEARS = Pattern.compile("2942\\d\\d-");

  private static final Pattern ANY = Pattern.compile("");

  /** A column's text, which a key has if it begins so. */
  record Member(int column, Pattern beginning, String name) {}

  private final List<Member> members = new ArrayList<>();

  AmbiguousKeys(Shape shape, Settings settings) {
    for (int index : settings.plainKeys() ? List.<Integer>of() : shape.key()) {
      Column column = shape.columns().get(index);
      Pattern beginning = ambiguousIn(column, settings.decimalStrings());
      if (beginning != null) {
        members.add(new Member(index, beginning, "__text_" + column.name()));
      }
    }
  }

  /** The columns whose text some key may have. */
  List<Integer> columns() {
    return members.stream().map(Member::column).toList();
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  /** Those that this row's key has. */
  List<Member> of(Cells cells) {
    return isEmpty()
        ? List.of()
        : members.stream()
            .filter(member -> !cells.isNull(member.column()))
            .filter(member ->
                member.beginning().matcher(cells.slice(member.column()).text()).lookingAt())
            .toList();
  }

  /** {@code out} ends with the key's object. */
  static void add(ByteWriter out, Member member, Cells cells) {
    out.setLength(out.length() - 1);
    out.writeByte(',');
    JsonText.write(out, Slice.utf8(member.name()));
    out.writeByte(':');
    JsonText.write(out, cells.slice(member.column()));
    out.writeByte('}');
  }

  /** Null if unequal values always have different encodings. */
  private static @Nullable Pattern ambiguousIn(Column column, boolean decimalStrings) {
    return switch (typeOf(column)) {
      case "bit", "bytea", "money", "date", "time without time zone", "timestamp with time zone" ->
          null;
      // With a precision it cannot be infinite, so NaN alone has no encoding.
      case "numeric" -> decimalStrings || column.type().contains("(") ? null : NOT_FINITE;
      case "real", "double precision" -> NOT_FINITE;
      case "timestamp without time zone" -> LAST_YEARS;
      default -> Encodings.of(column, decimalStrings).value() instanceof PlainValue ? null : ANY;
    };
  }

  private static String typeOf(Column column) {
    return column.type().replaceFirst("\\([-,\\d]+\\)", "");
  }
}
