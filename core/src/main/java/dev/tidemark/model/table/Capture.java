package dev.tidemark.model.table;

import dev.tidemark.model.row.RowHasher;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Everything that nodes must agree on to capture a table.
 *
 * @param chunkColumns the columns whose values bound chunks. Each has an order; if there are
 *     several, none is nullable. If there are none, the table is read in one scan.
 */
public record Capture(
    Shape shape, Placement placement, Settings settings, List<Integer> chunkColumns) {
  /** The types of which the debezium format gives some unequal values alike. */
  private static final Pattern BLURRED =
      Pattern.compile("interval( .*|\\(.*)?|time(\\(\\d\\))? with time zone|.*\\[]");

  public TableName name() {
    return placement.table();
  }

  /**
   * The debezium format gives equal numbers one Kafka key. So they need one lane, and a repair must
   * delete the one before it adds the other. A table that an earlier release began keeps its
   * hashes. Decimal strings keep their zeros, and must not change lanes with their column's type.
   */
  public RowHasher hasher() {
    return new RowHasher(
        shape.key(),
        column ->
            settings.format() == Format.DEBEZIUM
                && !settings.hasFormerKeys()
                && !settings.decimalStrings()
                && shape.columns().get(column).type().equals("numeric"));
  }

  /** Whether a consumer that goes by key may take a sibling's records for this table's. */
  public boolean mayShareKeys() {
    return settings.format() == Format.DEBEZIUM
        && !shape.key().isEmpty()
        && placement.mayHaveSiblings();
  }

  /**
   * Whether a row can move to this table in the same topic. Placements do not learn of an attach or
   * of a root's new name, so equal columns count too.
   */
  public boolean mayPassKeysTo(Capture other) {
    return placement.isSiblingOf(other.placement)
        || (!name().equals(other.name()) && shape.resembles(other.shape));
  }

  /**
   * Whether Kafka may remove a record once its key has a later one. That takes a key that no other
   * row of the topic shares: tables can have equal keys, and some types lose detail in one.
   */
  public boolean isCompacted() {
    return settings.compact()
        && !placement.shared()
        && !shape.key().isEmpty()
        && shape.key().stream()
            .noneMatch(column -> BLURRED.matcher(shape.columns().get(column).type()).matches());
  }
}
