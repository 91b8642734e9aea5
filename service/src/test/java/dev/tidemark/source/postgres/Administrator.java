package dev.tidemark.source.postgres;

import dev.tidemark.source.Source;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;

/** Sets a test's database up by the script, for a role that has only what the script gives it. */
record Administrator(TestDatabase database, String role) {
  Administrator(TestDatabase database) {
    this(database, "capture_" + database.name);
    database.execute("CREATE ROLE " + role + " LOGIN REPLICATION");
  }

  Source source() {
    String url = database.server.url(database.name).replace("postgres@", role + "@");
    return database.source(url, database.name);
  }

  /** Leaves out the grants for new tables. */
  String setUp() {
    return run(source().admin().setUpScript().replaceAll("(?m)^.* -- for new tables$", ""));
  }

  /** Returns the warnings. */
  String run(String sql) {
    try (TestDatabase.Client client = database.client();
        Statement statement = client.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      StringBuilder warnings = new StringBuilder();
      for (SQLWarning next = statement.getWarnings(); next != null; next = next.getNextWarning()) {
        if (next.getSQLState().startsWith("01")) {
          warnings.append(next.getMessage()).append('\n');
        }
      }
      return warnings.toString();
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }
}
