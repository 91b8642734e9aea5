package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.process.Time;
import dev.tidemark.checker.source.Migration;
import dev.tidemark.checker.source.Scope;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** An application that has a table for each {@link Change}, and writes to whichever exist. */
public final class Migrator implements AutoCloseable {
  public static final Scope SCOPE =
      (schema, table) ->
          schema.equals("public") ? new Scope.Captured("public." + table, Set.of()) : null;
  static final int IDS = 300;

  private static final String DEADLOCK = "40P01";

  /** Also a table that is gone, a key that is taken, and a row outside its partition's bounds. */
  private static final Set<String> EXPECTED_ERRORS = Set.of(DEADLOCK, "42P01", "23505", "23514");

  private static final List<String> WRITES =
      List.of(
          "INSERT INTO %1$s (id, day, qty) VALUES (%2$d, %3$d, 0)",
          "UPDATE %1$s SET qty = qty + %3$d WHERE id BETWEEN %2$d AND %2$d + 3",
          "UPDATE %1$s SET id = id + %3$d WHERE id = %2$d",
          "DELETE FROM %1$s WHERE id = %2$d AND day = %3$d");

  private final Superuser server;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
  private volatile boolean closed;

  public Migrator(String url) {
    server = new Superuser(URI.create(url));
    for (Change change : Change.values()) {
      server.execute(change.creation());
    }
  }

  public void runScript(String script) throws SQLException {
    try (Connection connection = server.connect()) {
      Psql.run(connection, script);
    }
  }

  public void startWriting() {
    writing = CompletableFuture.runAsync(this::write, Thread.ofPlatform().daemon()::start);
  }

  private void write() {
    Random random = new Random(0);
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      while (!closed) {
        for (String table : roots().keySet()) {
          String sql = WRITES.get(random.nextInt(WRITES.size()));
          try {
            statement.execute(sql.formatted(table, random.nextInt(IDS), 1 + random.nextInt(3)));
          } catch (SQLException e) {
            if (!EXPECTED_ERRORS.contains(e.getSQLState())) {
              throw e;
            }
          }
          Time.sleepMillis(1);
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException("a write failed", e);
    }
  }

  public void migrate(Migration migration) throws Exception {
    Time.await(
        "a migration that meets no deadlock",
        () -> {
          try (Connection connection = server.connect()) {
            connection.setAutoCommit(false);
            migration.run(connection, SCOPE);
            connection.commit();
            return true;
          } catch (SQLException e) {
            if (!DEADLOCK.equals(e.getSQLState())) {
              throw e;
            }
            return false;
          }
        });
  }

  public long position() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }

  /** Each table that holds rows, with the root of its tree or else itself. */
  public Map<String, String> roots() throws SQLException {
    Map<String, String> roots = new TreeMap<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet tables =
            statement.executeQuery(
                """
                SELECT relname, coalesce(pg_partition_root(oid), oid::regclass) FROM pg_class
                WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
                """)) {
      while (tables.next()) {
        roots.put(tables.getString(1), tables.getString(2));
      }
    }
    return roots;
  }

  /** Throws if a write has failed. */
  @Override
  public void close() {
    closed = true;
    writing.join();
  }
}
