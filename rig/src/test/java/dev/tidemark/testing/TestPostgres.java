package dev.tidemark.testing;

import dev.tidemark.load.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@link PostgresServer} as a rig's source. */
public final class TestPostgres implements TestSource {
  private static final String FILLER = "SELECT pg_logical_emit_message(true, 'test', '')";

  private final PostgresServer server;
  private String role = "postgres";

  TestPostgres(List<String> settings) {
    server = PostgresServer.start(settings.toArray(String[]::new));
  }

  public PostgresServer server() {
    return server;
  }

  @Override
  public int port() {
    return server.port();
  }

  @Override
  public String url(int port) {
    return "postgresql://" + role + "@127.0.0.1:" + port + "/postgres";
  }

  /** For the nodes and commands that start from now on. */
  public void logInAs(String role) {
    this.role = role;
  }

  @Override
  public void crash() {
    server.crash();
  }

  @Override
  public void resume() {
    server.resume();
  }

  @Override
  public Path dataDirectory() {
    return server.dataDirectory();
  }

  @Override
  public void reinitialize() {
    try {
      Path file = dataDirectory().resolve("postgresql.conf");
      String settings = Files.readString(file);
      Programs.delete(dataDirectory());
      server.run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "-N");
      Files.writeString(file, settings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the server itself invalidate every slot but the checker's, which keeps up. */
  @Override
  public void expireLog() {
    switchSegments(4, "checker%");
    set("max_slot_wal_keep_size", "32MB");
    Programs.await(
        "Tidemark's slot is lost",
        () -> {
          server.execute("CHECKPOINT");
          return !anySlot("slot_name NOT LIKE 'checker%' AND wal_status <> 'lost'");
        });
    server.execute("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
  }

  @Override
  public void lengthenLog() {
    switchSegments(1, "%");
  }

  @Override
  public void growLog() {
    server.execute(FILLER, "SELECT pg_switch_wal()");
  }

  private void switchSegments(int segments, String awaitedSlots) {
    for (int segment = 0; segment < segments; segment++) {
      growLog();
    }
    String switched = server.query("SELECT pg_current_wal_lsn()");
    Programs.await(
        "the slots have moved on",
        () -> {
          server.execute("CHECKPOINT", FILLER);
          return !anySlot(
              "slot_name LIKE '%s' AND restart_lsn < '%s'".formatted(awaitedSlots, switched));
        });
  }

  private boolean anySlot(String condition) {
    return server.query("SELECT 1 FROM pg_replication_slots WHERE " + condition) != null;
  }

  private void set(String setting, String value) {
    server.execute("ALTER SYSTEM SET " + setting + " = '" + value + "'", "SELECT pg_reload_conf()");
  }

  @Override
  public void truncate(Table table) {
    server.execute("TRUNCATE " + table.name());
  }

  @Override
  public void addColumn(Table table, String column, String fill) {
    String value = fill == null ? "" : " DEFAULT '" + fill + "'";
    server.execute("ALTER TABLE " + table.name() + " ADD COLUMN " + column + " text" + value);
  }

  /**
   * The commit waits for a standby that does not exist. The server must have been started with
   * {@code synchronous_standby_names = 'absent'} and {@code synchronous_commit = local}.
   */
  @Override
  public Hidden deleteInvisibly(Table table, long id) {
    CompletableFuture<Long> txid = new CompletableFuture<>();
    CompletableFuture<Void> committed =
        CompletableFuture.runAsync(
            () -> {
              try (Connection connection = server.connect();
                  Statement statement = connection.createStatement()) {
                statement.execute("SET synchronous_commit = on; SET application_name = hidden");
                connection.setAutoCommit(false);
                try (ResultSet result =
                    statement.executeQuery(
                        "DELETE FROM %1$s WHERE ctid = (SELECT ctid FROM %1$s WHERE id = %2$d LIMIT 1) RETURNING txid_current()"
                            .formatted(table.name(), id))) {
                  result.next();
                  txid.complete(result.getLong(1));
                }
                connection.commit();
              } catch (SQLException e) {
                txid.completeExceptionally(e);
                throw new IllegalStateException(e);
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
    String waiting =
        " FROM pg_stat_activity WHERE application_name = 'hidden' AND wait_event = 'SyncRep'";
    Programs.await("the commit waits", () -> server.query("SELECT 1" + waiting) != null);
    return new Hidden(
        txid.join(),
        () -> {
          server.execute("SELECT pg_cancel_backend(pid)" + waiting);
          committed.join();
        });
  }

  @Override
  public void close() {
    server.close();
  }
}
