package dev.tidemark.client;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The partitioned table at the top of a partition's tree. It has no rows or records of its own. */
public record Root(String schemaName, String tableName) {
  private static final Pattern PRINTED =
      Pattern.compile("(?:\"((?:[^\"]|\"\")*)\"|([^.]*))\\.(.*)", Pattern.DOTALL);

  /** Splits any table's name, as {@link #table} prints it. Empty if it has another form. */
  public static Optional<Root> parse(String printed) {
    Matcher parts = PRINTED.matcher(printed);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String quoted = parts.group(1);
    return Optional.of(
        new Root(quoted == null ? parts.group(2) : quoted.replace("\"\"", "\""), parts.group(3)));
  }

  /** As {@code schema.table}, where a schema that holds a dot or a double quote is quoted. */
  public String table() {
    boolean plain = schemaName.indexOf('.') < 0 && schemaName.indexOf('"') < 0;
    return (plain ? schemaName : '"' + schemaName.replace("\"", "\"\"") + '"') + "." + tableName;
  }
}
