package dev.tidemark.acceptance.source;

import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs a script statement by statement, as psql does. The bundled PostgreSQL has no psql. */
public final class Psql {
  private static final Pattern TOKEN =
      Pattern.compile("--[^\\n]*|'[^']*'|\"[^\"]*\"|(\\$\\w*\\$).*?\\1|;", Pattern.DOTALL);

  private Psql() {}

  public static void run(PostgresServer server, String database, String script)
      throws SQLException {
    try (Connection connection = server.connect(database)) {
      run(connection, script);
    }
  }

  static void run(Connection connection, String script) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      int start = 0;
      for (Matcher token = TOKEN.matcher(script); token.find(); ) {
        if (token.group().equals(";")) {
          statement.execute(script.substring(start, token.start()));
          start = token.end();
        }
      }
    }
  }
}
