package dev.tidemark.model.table;

/** A table's name as the source spells it, with no quoting. */
public record TableName(String schema, String table) implements Comparable<TableName> {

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
    int bySchema = schema.compareTo(other.schema);
    return bySchema != 0 ? bySchema : table.compareTo(other.table);
  }
}
