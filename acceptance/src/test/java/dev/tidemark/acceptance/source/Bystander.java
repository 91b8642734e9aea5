package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.process.Time;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;

/**
 * A writer that never pauses for DDL, as the trial's others must. Its updates match no row, but
 * take a write's lock and meet PostgreSQL's test of the replica identity. So it feels a wait
 * through any chain of locks, and any publication that breaks a table's writes.
 */
final class Bystander implements AutoCloseable {
  /** A lost connection, a shutdown, and a server that has become a standby. */
  private static final Pattern SERVER_IS_GONE = Pattern.compile("08...|57P0.|25006");

  private final List<String> failures = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  Bystander(Superuser server, List<String> tables) {
    Thread.ofPlatform().daemon().start(() -> write(server, tables));
  }

  private void write(Superuser server, List<String> tables) {
    while (!closed) {
      try (Connection connection = server.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("SET lock_timeout = '1s'");
        for (int turn = 0; !closed; turn++) {
          update(statement, tables.get(turn % tables.size()));
          Time.sleepMillis(5);
        }
      } catch (SQLException serverIsGone) {
        Time.sleepMillis(50);
      }
    }
  }

  private void update(Statement statement, String table) throws SQLException {
    try {
      statement.execute("UPDATE " + table + " SET id = id WHERE false");
    } catch (SQLException e) {
      if (SERVER_IS_GONE.matcher(e.getSQLState()).matches()) {
        throw e;
      }
      failures.add("%tT %s: %s".formatted(System.currentTimeMillis(), table, e.getMessage()));
    }
  }

  List<String> failures() {
    return List.copyOf(failures);
  }

  @Override
  public void close() {
    closed = true;
  }
}
