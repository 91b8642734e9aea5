package dev.tidemark.store.protocol;

import java.util.List;

/**
 * A table's starting rows, which are computed from a seed instead of stored. They are never in the
 * log. Their first column counts from 1 to {@code rows}; {@link RowGenerator} makes them.
 */
public record GeneratedRows(long seed, long rows) {
  public static final long MAX_ROWS = 1L << 48;

  /** Close to the mean size of an image. */
  public static final int ROW_BYTES = 200;

  public static final List<ColumnSpec> COLUMNS =
      List.of(
          new ColumnSpec("id", ColumnType.INTEGER, false),
          new ColumnSpec("depot_id", ColumnType.INTEGER, false),
          new ColumnSpec("customer_id", ColumnType.INTEGER, false),
          new ColumnSpec("tracking", ColumnType.TEXT, false),
          new ColumnSpec("status", ColumnType.TEXT, false),
          new ColumnSpec("amount", ColumnType.DECIMAL, false),
          new ColumnSpec("insured", ColumnType.BOOLEAN, false),
          new ColumnSpec("created_at", ColumnType.TIMESTAMP, false),
          new ColumnSpec("address", ColumnType.TEXT, false),
          new ColumnSpec("note", ColumnType.TEXT, true));

  /** How a generated table's first column can be searched. */
  public enum Access {
    KEYED,
    KEYLESS_INDEXED,
    KEYLESS
  }

  public TableSpec table(String schema, String name, Access access) {
    return new TableSpec(
        schema,
        name,
        COLUMNS,
        access == Access.KEYED ? List.of(0) : List.of(),
        access == Access.KEYLESS_INDEXED ? List.of(List.of(0)) : List.of(),
        this);
  }
}
