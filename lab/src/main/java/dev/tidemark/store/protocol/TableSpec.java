package dev.tidemark.store.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table as its creator describes it. Columns are named by their index in {@code columns}.
 *
 * @param key the primary key; empty for a keyless table
 * @param indexes the columns of each non-unique index
 * @param generated the rows that the table starts with, if any
 */
public record TableSpec(
    String schema,
    String name,
    List<ColumnSpec> columns,
    List<Integer> key,
    List<List<Integer>> indexes,
    @Nullable GeneratedRows generated) {

  /** A table that starts empty. */
  public static TableSpec of(
      String schema,
      String name,
      List<ColumnSpec> columns,
      List<Integer> key,
      List<List<Integer>> indexes) {
    return new TableSpec(schema, name, columns, key, indexes, null);
  }

  /** The index of the column with this name, or -1. */
  public int columnIndex(String columnName) {
    return columns.stream().map(ColumnSpec::name).toList().indexOf(columnName);
  }
}
