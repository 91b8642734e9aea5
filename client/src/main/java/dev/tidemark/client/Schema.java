package dev.tidemark.client;

import java.util.List;

/**
 * A table's columns from one position on.
 *
 * @param table as {@code schema.table}
 * @param key the primary key's columns; empty for a keyless table
 * @param lanes how many lanes the table has. With several, an update can come as a delete and an
 *     insert. One that moves a row between partitions always does.
 */
public record Schema(
    String table,
    String schemaName,
    String tableName,
    long pos,
    List<Column> columns,
    List<String> key,
    int lanes) {
  /** For a table with one lane. */
  public Schema(
      String table,
      String schemaName,
      String tableName,
      long pos,
      List<Column> columns,
      List<String> key) {
    this(table, schemaName, tableName, pos, columns, key, 1);
  }

  /** A column, with the source's name for its type. */
  public record Column(String name, String type, boolean nullable) {}
}
