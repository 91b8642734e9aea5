package dev.tidemark.mirror;

import dev.tidemark.client.Root;

/** A table's name, with no quoting. */
record Name(String schema, String table) {
  /** Reads what {@link #toString} gives. */
  static Name parse(String printed) {
    return of(
        Root.parse(printed)
            .orElseThrow(
                () -> new MirrorException(printed + " is no name of the form schema.table")));
  }

  static Name of(Root root) {
    return new Name(root.schemaName(), root.tableName());
  }

  String sql() {
    return Sql.quote(schema) + "." + Sql.quote(table);
  }

  /** As the pipeline prints it. */
  @Override
  public String toString() {
    return new Root(schema, table).table();
  }

  Name beside(String other) {
    return new Name(schema, other);
  }
}
