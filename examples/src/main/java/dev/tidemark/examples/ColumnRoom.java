package dev.tidemark.examples;

import dev.tidemark.client.Schema;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * PostgreSQL counts dropped columns against a table's limit for ever, and a mirrored table outlives
 * all the source's tables of its name. Only a new table gets that room back.
 */
final class ColumnRoom {
  private static final int MOST_COLUMNS = 1_600;
  private static final String FORMER = "_tidemark_former";

  private ColumnRoom() {}

  /** Makes the table anew with its rows, if it could not take so many more columns otherwise. */
  static void make(Connection database, Schema schema, int columns) throws SQLException {
    String table = MirrorColumns.nameOf(schema);
    String used = "SELECT relnatts FROM pg_class WHERE oid = ?::regclass";
    if (columns == 0
        || Integer.parseInt(texts(database, used, table).get(0)) + columns <= MOST_COLUMNS) {
      return;
    }
    String former = Sql.quote(schema.schemaName()) + "." + FORMER;
    Sql.run(database, "ALTER TABLE %s RENAME TO %s".formatted(table, FORMER));
    refuseToLoseRules(database, former, table);
    Sql.run(database, "CREATE TABLE %s (LIKE %s INCLUDING ALL)".formatted(table, former));
    Sql.run(database, "INSERT INTO %s TABLE %s".formatted(table, former));
    copyGrants(database, former, table);
    Sql.run(database, "DROP TABLE " + former);
  }

  private static void refuseToLoseRules(Connection database, String former, String table)
      throws SQLException {
    String rules =
        """
        SELECT relname FROM pg_class c WHERE oid = ?::regclass AND (relrowsecurity
          OR EXISTS (SELECT FROM pg_policy WHERE polrelid = c.oid)
          OR EXISTS (SELECT FROM pg_attribute
                     WHERE attrelid = c.oid AND NOT attisdropped AND cardinality(attacl) > 0))
        """;
    if (!texts(database, rules, former).isEmpty()) {
      throw new SQLException(
          table
              + " has no room for more columns, and making it anew would lose its row security,"
              + " policies or grants on columns. Make it anew yourself, with those and its rows,"
              + " and start the mirror again.");
    }
  }

  /** First takes away what default privileges have given the new table. */
  private static void copyGrants(Connection database, String former, String table)
      throws SQLException {
    String revokes =
        """
        SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', oid::regclass,
          CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl) WHERE oid = ?::regclass AND grantee <> relowner
        """;
    for (String revoke : texts(database, revokes, table)) {
      Sql.run(database, revoke);
    }
    String grants =
        """
        SELECT format('GRANT %s ON %s TO %s', privilege_type, ?::regclass,
          CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl) WHERE oid = ?::regclass
        """;
    for (String grant : texts(database, grants, table, former)) {
      Sql.run(database, grant);
    }
  }

  private static List<String> texts(Connection database, String sql, String... values)
      throws SQLException {
    List<String> texts = new ArrayList<>();
    try (PreparedStatement query = database.prepareStatement(sql)) {
      for (int index = 0; index < values.length; index++) {
        query.setString(index + 1, values[index]);
      }
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          texts.add(rows.getString(1));
        }
      }
    }
    return texts;
  }
}
