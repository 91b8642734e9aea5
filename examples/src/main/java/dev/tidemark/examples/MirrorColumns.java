package dev.tidemark.examples;

import dev.tidemark.client.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Gives a table of the mirror the columns of the source's. */
final class MirrorColumns {
  static final String LANE = "_tidemark_lane";
  static final String FINGERPRINT = "_tidemark_row";

  private static final Pattern PLAIN_TYPE = Pattern.compile("[a-z0-9_ (),\\[\\]]+");

  private MirrorColumns() {}

  static String nameOf(Schema schema) {
    return Sql.quote(schema.schemaName()) + "." + Sql.quote(schema.tableName());
  }

  /** Rows stay valid, as a change of schema that alters them comes after a truncate. */
  static void conform(Connection database, Schema schema) throws SQLException {
    String table = nameOf(schema);
    Map<String, String> present = present(database, table);
    if (present.isEmpty()) {
      Sql.run(database, "CREATE SCHEMA IF NOT EXISTS " + Sql.quote(schema.schemaName()));
      Sql.run(
          database, "CREATE TABLE %s (%s integer, %s bytea)".formatted(table, LANE, FINGERPRINT));
      Sql.run(database, "CREATE INDEX ON %s (%s)".formatted(table, FINGERPRINT));
    } else if (present.remove(LANE) == null || present.remove(FINGERPRINT) == null) {
      throw new SQLException(table + " exists, and this mirror did not make it");
    }
    for (Schema.Column column : schema.columns()) {
      String name = Sql.quote(column.name());
      String type = isKnown(database, column.type()) ? column.type() : "text";
      String old = present.remove(column.name());
      if (old == null) {
        Sql.run(database, "ALTER TABLE %s ADD %s %s".formatted(table, name, type));
      } else if (!old.equals(type)) {
        // USING would rewrite the table, which then looks empty to a query that began earlier.
        boolean casts = type.equals("text") || unsized(old).equals(unsized(type));
        String using = casts ? "" : " USING %s::text::%s".formatted(name, type);
        Sql.run(database, "ALTER TABLE %s ALTER %s TYPE %s%s".formatted(table, name, type, using));
      }
    }
    for (String dropped : present.keySet()) {
      Sql.run(database, "ALTER TABLE %s DROP %s".formatted(table, Sql.quote(dropped)));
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

  /** The source's own types, such as enums, are not in this database. */
  private static boolean isKnown(Connection database, String type) throws SQLException {
    if (!PLAIN_TYPE.matcher(type).matches()) {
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
