package dev.tidemark.client;

/** The partitioned table at the top of a partition's tree. It has no rows or records of its own. */
public record Root(String schemaName, String tableName) {
  /** As {@code schema.table}, where a schema that holds a dot or a double quote is quoted. */
  public String table() {
    boolean plain = schemaName.indexOf('.') < 0 && schemaName.indexOf('"') < 0;
    return (plain ? schemaName : '"' + schemaName.replace("\"", "\"\"") + '"') + "." + tableName;
  }
}
