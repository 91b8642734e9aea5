package dev.tidemark.client;

import java.util.List;

/**
 * A table's columns from one position on.
 *
 * @param table as {@code schema.table}
 * @param key the primary key's columns; empty for a keyless table
 * @param lanes how many lanes the table has. With several, an update can come as a delete and an
 *     insert. One that moves a row between partitions always does.
 * @param identity stays through a rename or a move, and differs for a later table of the same name.
 *     It is the source's id for the table with the epoch in which that holds, or the name if a
 *     release before 0.8.0 described it.
 * @param ancestors the source's ids for the tables that it has {@code INHERITS} from, at any depth.
 *     A table's id is its identity up to any {@code @}.
 */
public record Schema(
    String table,
    String schemaName,
    String tableName,
    long pos,
    List<Column> columns,
    List<String> key,
    int lanes,
    String identity,
    List<Long> ancestors) {
  /** For a table that inherits from none. */
  public Schema(
      String table,
      String schemaName,
      String tableName,
      long pos,
      List<Column> columns,
      List<String> key,
      int lanes,
      String identity) {
    this(table, schemaName, tableName, pos, columns, key, lanes, identity, List.of());
  }

  /** For a table that is known only by its name. */
  public Schema(
      String table,
      String schemaName,
      String tableName,
      long pos,
      List<Column> columns,
      List<String> key,
      int lanes) {
    this(table, schemaName, tableName, pos, columns, key, lanes, table);
  }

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

  Schema withIdentity(String other) {
    return new Schema(table, schemaName, tableName, pos, columns, key, lanes, other, ancestors);
  }

  /**
   * A column, with the source's name for its type.
   *
   * @param id stays through a rename, and is never that of another column of a table with the same
   *     {@link Schema#identity} in one epoch. Zero if a release before 0.8.0 described it.
   */
  public record Column(String name, String type, boolean nullable, int id) {
    /** With no id. */
    public Column(String name, String type, boolean nullable) {
      this(name, type, nullable, 0);
    }
  }
}
