package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.RowIdentity;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * One transaction with DDL on PostgreSQL. The log does not say what DDL does to rows, so the
 * transaction ends by logging them for the checker. The history then has no hole, and writes can go
 * on.
 *
 * @param tables the names in {@code schema} that it drops, detaches or gives other rows
 */
public record Migration(String sql, String schema, List<String> tables) {
  static final String PREFIX = "checker_rows";

  /** All that a name holds at the commit, as identities. */
  record Rows(String table, List<Long> rows) {}

  /** The caller commits. The connection must be in a transaction, at {@code READ COMMITTED}. */
  public void run(Connection connection, Scope scope) throws SQLException {
    try (Statement statement = connection.createStatement();
        PreparedStatement log =
            connection.prepareStatement("SELECT pg_logical_emit_message(true, ?, ?::text)")) {
      statement.execute(sql);
      for (String name : tables) {
        Scope.Captured table = scope.table(schema, name);
        if (table == null) {
          throw new IllegalArgumentException(name + " is not captured");
        }
        List<Long> rows = new ArrayList<>();
        String quoted = quotedName(connection, name);
        if (quoted != null) {
          statement.execute("LOCK ONLY " + quoted + " IN SHARE MODE");
          new PostgresBaseline((_, _, row) -> rows.add(row)).readWhole(statement, table, quoted);
        }
        log.setString(1, PREFIX);
        log.setString(2, JsonMapper.shared().writeValueAsString(new Rows(table.name(), rows)));
        log.execute();
      }
    }
  }

  /** Null if no table has the name. */
  private @Nullable String quotedName(Connection connection, String name) throws SQLException {
    try (PreparedStatement find =
        connection.prepareStatement("SELECT to_regclass(format('%I.%I', ?, ?))::text")) {
      find.setString(1, schema);
      find.setString(2, name);
      try (ResultSet found = find.executeQuery()) {
        found.next();
        return found.getString(1);
      }
    }
  }

  static void deliver(String message, SourceLog.Sink sink) {
    Rows logged = JsonMapper.shared().readValue(message, Rows.class);
    sink.rewritten(logged.table(), RowIdentity.NONE);
    logged.rows().forEach(row -> sink.rewritten(logged.table(), row));
  }
}
