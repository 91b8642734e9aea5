package dev.tidemark.client;

import java.util.List;

/**
 * A table's columns from one position on.
 *
 * @param table as {@code schema.table}
 * @param key the primary key's columns; empty for a keyless table
 */
public record Schema(
    String table,
    String schemaName,
    String tableName,
    long pos,
    List<Column> columns,
    List<String> key) {
  /** A column, with the source's name for its type. */
  public record Column(String name, String type, boolean nullable) {}
}
