package dev.tidemark.mirror;

import dev.tidemark.client.Root;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A table's name, with no quoting. */
record Name(String schema, String table) {
  private static final Pattern PRINTED =
      Pattern.compile("(?:\"((?:[^\"]|\"\")*)\"|([^.]*))\\.(.*)", Pattern.DOTALL);

  /** Reads what {@link #toString} gives. */
  static Name parse(String printed) {
    Matcher parts = PRINTED.matcher(printed);
    if (!parts.matches()) {
      throw new MirrorException(printed + " is no name of the form schema.table");
    }
    String quoted = parts.group(1);
    return new Name(quoted == null ? parts.group(2) : quoted.replace("\"\"", "\""), parts.group(3));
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
