package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One captured column.
 *
 * @param id the source's own number for it. It survives a rename, is never used again in its
 *     relation, and means nothing in another relation or epoch. Zero if it is not known, as in a
 *     shape that was read back from {@code schemas}.
 * @param type the source's name for the type, such as {@code numeric(12,2)}
 * @param labels an enum's labels in the source's order; empty for other types
 * @param delimiter what separates the items of an array, unless that is a comma
 */
public record Column(
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int id,
    String name,
    String type,
    Kind kind,
    Order order,
    boolean nullable,
    List<String> labels,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Character delimiter) {
  static final Interner<String> LABELS = new Interner<>();

  private static final Pattern DECIMAL = Pattern.compile("numeric\\(\\d+,(\\d+)\\)");

  /** A node may hold a million columns, of which many share a name and most a type. */
  public Column {
    name = name.intern();
    type = type.intern();
    labels = LABELS.intern(labels);
  }

  /** With no id. */
  public Column(
      String name, String type, Kind kind, Order order, boolean nullable, List<String> labels) {
    this(0, name, type, kind, order, nullable, labels, null);
  }

  public Column withId(int number) {
    return new Column(number, name, type, kind, order, nullable, labels, delimiter);
  }

  Column withLabels(List<String> others) {
    return new Column(id, name, type, kind, order, nullable, others, delimiter);
  }

  /** Whether it has all the labels of {@code older}, in their order. */
  boolean hasLabelsOf(Column older) {
    return labels.stream().filter(Set.copyOf(older.labels)::contains).toList().equals(older.labels);
  }

  /** Whether each value of {@code older} is one of this column too, with the same text. */
  boolean admits(Column older) {
    return (hasTypeOf(older) && labels.containsAll(older.labels))
        || IntegerType.of(this)
            .flatMap(own -> IntegerType.of(older).filter(own::isWiderThan))
            .isPresent();
  }

  /** Whether each value of {@code older} can be written as one of this column, with its meaning. */
  public boolean canWrite(Column older) {
    return hasTypeOf(older) || admits(older) || hasScaleFor(older);
  }

  /** Whether it is a decimal whose scale has room for each number of {@code older}. */
  private boolean hasScaleFor(Column older) {
    Matcher own = DECIMAL.matcher(type);
    Matcher former =
        DECIMAL.matcher(IntegerType.of(older).isPresent() ? "numeric(19,0)" : older.type);
    return own.matches()
        && former.matches()
        && Integer.parseInt(own.group(1)) >= Integer.parseInt(former.group(1));
  }

  /** Whether a value appears in the output as it did under {@code older}. */
  boolean continues(Column older) {
    return name.equals(older.name) && hasTypeOf(older);
  }

  boolean hasTypeOf(Column older) {
    return (type.equals(older.type) || unlimited(type).equals(unlimited(older.type)))
        && Objects.equals(delimiter, older.delimiter);
  }

  /**
   * The type without a limit on its length or precision, which decides what fits but not how it
   * reads. A decimal's scale does decide that. If a new limit changes values, the source says so.
   */
  private static String unlimited(String type) {
    return type.replaceFirst("^character varying(\\(\\d+\\))?$", "text")
        .replaceFirst("^numeric\\(\\d+,", "numeric(,");
  }

  /** How a value appears in the output. */
  public enum Kind {
    /** Decimal digits that fit in 64 bits. */
    INTEGER,
    /** {@code t} or {@code f}. */
    BOOLEAN,
    TEXT
  }

  /** A way to order the values' text that agrees exactly with the source's own order. */
  public enum Order {
    /** There is none, so the column cannot bound a chunk. */
    NONE,
    /** Decimal numbers, between {@code -Infinity} and {@code Infinity}, with {@code NaN} on top. */
    NUMBER,
    /** ISO dates and timestamps in UTC, with {@code BC}, long years and the infinities. */
    CALENDAR,
    /** Unsigned bytes of the text. */
    BYTES,
    /** The order of {@link Column#labels}. */
    LABELS
  }
}
