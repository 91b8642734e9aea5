package dev.tidemark.model.table;

import java.util.Comparator;

/** A table's name as the source spells it, with no quoting. */
public record TableName(String schema, String table) implements Comparable<TableName> {
  private static final Comparator<TableName> ORDER =
      Comparator.comparing(TableName::schema).thenComparing(TableName::table);

  /**
   * The name that users see: {@code schema.table}. A schema that holds a dot or a double quote is
   * quoted, so that no two tables print alike.
   */
  @Override
  public String toString() {
    boolean plain = schema.indexOf('.') < 0 && schema.indexOf('"') < 0;
    return (plain ? schema : '"' + schema.replace("\"", "\"\"") + '"') + "." + table;
  }

  @Override
  public int compareTo(TableName other) {
    return ORDER.compare(this, other);
  }
}
