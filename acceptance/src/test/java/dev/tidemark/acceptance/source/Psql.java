package dev.tidemark.acceptance.source;

import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs a script statement by statement, as psql does. The bundled PostgreSQL has no psql. Of its
 * own commands, this knows a condition on the one value of the last {@code \\gset}.
 */
public final class Psql {
  private static final Pattern TOKEN =
      Pattern.compile(
          "--[^\\n]*|'[^']*'|\"[^\"]*\"|(\\$\\w*\\$).*?\\1|;|(\\\\\\w+)[^\\n]*", Pattern.DOTALL);

  private Psql() {}

  public static void run(PostgresServer server, String database, String script)
      throws SQLException {
    try (Connection connection = server.connect(database)) {
      run(connection, script);
    }
  }

  /** Returns the server's warnings. */
  public static List<String> run(Connection connection, String script) throws SQLException {
    List<String> warnings = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      int start = 0;
      boolean variable = false;
      boolean active = true;
      for (Matcher token = TOKEN.matcher(script); token.find(); ) {
        String command = token.group(2) == null ? token.group() : token.group(2);
        String sql = script.substring(start, token.start());
        switch (command) {
          case ";" -> warnings.addAll(active ? execute(statement, sql) : List.of());
          case "\\gset" -> {
            try (ResultSet row = statement.executeQuery(sql)) {
              variable = row.next() && row.getBoolean(1);
            }
          }
          case "\\if" -> active = variable;
          case "\\else" -> active = !active;
          case "\\endif" -> active = true;
          case "\\warn" -> {}
          default -> {
            continue;
          }
        }
        start = token.end();
      }
    }
    return warnings;
  }

  private static List<String> execute(Statement statement, String sql) throws SQLException {
    statement.execute(sql);
    List<String> warnings = new ArrayList<>();
    for (SQLWarning next = statement.getWarnings(); next != null; next = next.getNextWarning()) {
      if (next.getSQLState().startsWith("01")) {
        warnings.add(next.getMessage());
      }
    }
    return warnings;
  }
}
