package dev.tidemark.examples;

import dev.tidemark.client.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Gives a table of the mirror the columns of the source's.
 *
 * <p>Lanes pass through a change of schema one by one, a failed one much later, and a restore takes
 * positions back. So nothing tells which of two schemas is the newer, and only that of an exact cut
 * may take anything away from a table that has rows.
 */
final class MirrorColumns {
  static final String LANE = "_tidemark_lane";
  static final String FINGERPRINT = "_tidemark_row";

  private static final Pattern PLAIN_TYPE = Pattern.compile("[a-z0-9_ (),\\[\\]]+");
  private static final Pattern LIMIT =
      Pattern.compile("(?<=^character varying)\\((\\d+)\\)$|(?<=^numeric\\()(\\d+)(?=,\\d+\\)$)");

  private MirrorColumns() {}

  static String nameOf(Schema schema) {
    return Sql.quote(schema.schemaName()) + "." + Sql.quote(schema.tableName());
  }

  /** Makes the table, unless it exists. */
  static void create(Connection database, Schema schema) throws SQLException {
    String table = nameOf(schema);
    Map<String, String> present = present(database, table);
    if (present.isEmpty()) {
      Sql.run(database, "CREATE SCHEMA IF NOT EXISTS " + Sql.quote(schema.schemaName()));
      Sql.run(
          database, "CREATE TABLE %s (%s integer, %s bytea)".formatted(table, LANE, FINGERPRINT));
      Sql.run(database, "CREATE INDEX ON %s (%s)".formatted(table, FINGERPRINT));
      conform(database, schema);
    } else if (!present.containsKey(LANE) || !present.containsKey(FINGERPRINT)) {
      throw new SQLException(table + " exists, and this mirror did not make it");
    }
  }

  /** Makes room for rows of this schema, beside those that the table has. */
  static void admit(Connection database, Schema schema) throws SQLException {
    alter(database, schema, hasRows(database, nameOf(schema)));
  }

  /** For a schema that every row is known to have. */
  static void conform(Connection database, Schema schema) throws SQLException {
    alter(database, schema, false);
  }

  private static void alter(Connection database, Schema schema, boolean onlyWiden)
      throws SQLException {
    String table = nameOf(schema);
    Map<String, String> present = present(database, table);
    present.remove(LANE);
    present.remove(FINGERPRINT);
    Set<String> wanted =
        schema.columns().stream()
            .map(Schema.Column::name)
            .collect(Collectors.toCollection(HashSet::new));
    if (!onlyWiden) {
      for (String column : present.keySet()) {
        if (!wanted.contains(column)) {
          Sql.run(database, "ALTER TABLE %s DROP %s".formatted(table, Sql.quote(column)));
        }
      }
    }
    wanted.removeAll(present.keySet());
    ColumnRoom.make(database, schema, wanted.size());
    for (Schema.Column column : schema.columns()) {
      String name = Sql.quote(column.name());
      String type = isKnown(database, column.type()) ? column.type() : "text";
      String old = present.get(column.name());
      if (old == null) {
        Sql.run(database, "ALTER TABLE %s ADD %s %s".formatted(table, name, type));
      } else {
        retype(database, table, name, old, onlyWiden ? holdingBoth(old, type) : type);
      }
    }
  }

  private static void retype(
      Connection database, String table, String column, String old, String type)
      throws SQLException {
    if (!old.equals(type)) {
      // USING would rewrite the table, which then looks empty to a query that began earlier.
      boolean casts = type.equals("text") || unsized(old).equals(unsized(type));
      String using = casts ? "" : " USING %s::text::%s".formatted(column, type);
      Sql.run(database, "ALTER TABLE %s ALTER %s TYPE %s%s".formatted(table, column, type, using));
    }
  }

  private static String holdingBoth(String one, String other) {
    if (!LIMIT.matcher(one).replaceFirst("").equals(LIMIT.matcher(other).replaceFirst(""))) {
      return "text";
    }
    return limit(one) < limit(other) ? other : one;
  }

  private static long limit(String type) {
    Matcher limit = LIMIT.matcher(type);
    return limit.find()
        ? Long.parseLong(Objects.requireNonNullElse(limit.group(1), limit.group(2)))
        : Long.MAX_VALUE;
  }

  private static boolean hasRows(Connection database, String table) throws SQLException {
    try (PreparedStatement query = database.prepareStatement("SELECT FROM " + table + " LIMIT 1");
        ResultSet rows = query.executeQuery()) {
      return rows.next();
    }
  }

  private static String unsized(String type) {
    return type.replaceFirst("\\(.*\\)", "");
  }

  private static Map<String, String> present(Connection database, String table)
      throws SQLException {
    Map<String, String> types = new HashMap<>();
    try (PreparedStatement query =
        database.prepareStatement(
            """
            SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
            """)) {
      query.setString(1, table);
      try (ResultSet columns = query.executeQuery()) {
        while (columns.next()) {
          types.put(columns.getString(1), columns.getString(2));
        }
      }
    }
    return types;
  }

  /**
   * The source's own types, such as enums, are not in this database, nor what a {@code regclass} or
   * its like names.
   */
  private static boolean isKnown(Connection database, String type) throws SQLException {
    if (!PLAIN_TYPE.matcher(type).matches() || type.startsWith("reg")) {
      return false;
    }
    try (PreparedStatement query = database.prepareStatement("SELECT to_regtype(?) IS NOT NULL")) {
      query.setString(1, type);
      try (ResultSet known = query.executeQuery()) {
        return known.next() && known.getBoolean(1);
      }
    }
  }
}
