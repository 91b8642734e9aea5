package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.testbed.PostgresFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server on a free loopback port, ready for capture. The superuser is {@code
 * postgres} and needs no password. Closing it removes its files.
 */
public final class PostgresServer implements AutoCloseable {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private final Path home;
  private final PostgresFolder folder;
  private final Thread cleanUp = new Thread(this::remove);

  private PostgresServer() throws IOException, InterruptedException {
    home = Files.createTempDirectory("tidemark-postgres-");
    folder = new PostgresFolder(PostgresBinaries.directory(), home);
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  /** Each setting is a line of postgresql.conf, such as {@code max_connections = 20}. */
  public static PostgresServer start(String... settings) {
    try {
      PostgresServer server = new PostgresServer();
      server.folder.initialize();
      server.configure(
          "max_slot_wal_keep_size = 4GB",
          "max_replication_slots = 64",
          "max_wal_senders = 64",
          "max_prepared_transactions = 10",
          // Killing the server loses nothing that it has handed to the operating system.
          "fsync = off");
      server.configure(settings);
      server.resume();
      return server;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Starts a standby that streams from this server through a physical slot of the given name, which
   * is also its name in {@code synchronous_standby_names}. It has this server's settings and then
   * its own. The bundled build has no {@code pg_basebackup}, so the files are copied here.
   */
  public PostgresServer startStandby(String slot, String... settings) {
    try {
      PostgresServer standby = new PostgresServer();
      standby.rebuildFrom(this, slot, settings);
      return standby;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Replaces the data of this stopped server, and starts it as in {@link #startStandby}. */
  public void rebuildFrom(PostgresServer primary, String slot, String... settings) {
    try (Connection connection = primary.connect();
        Statement backup = connection.createStatement()) {
      primary.createPhysicalSlot(slot);
      backup.execute("SELECT pg_backup_start('standby', true)");
      Programs.delete(dataDirectory());
      copyFiles(primary.dataDirectory());
      try (ResultSet stop = backup.executeQuery("SELECT labelfile FROM pg_backup_stop(false)")) {
        stop.next();
        write("backup_label", stop.getString(1));
      }
    } catch (IOException | SQLException e) {
      throw new IllegalStateException(e);
    }
    follow(primary, slot, settings);
  }

  /** Starts this stopped server as a standby, with the data that it has. */
  public void follow(PostgresServer primary, String slot, String... settings) {
    primary.createPhysicalSlot(slot);
    write("standby.signal", "");
    configure(
        "port = " + port(),
        "primary_slot_name = '" + slot + "'",
        "primary_conninfo = 'host=127.0.0.1 port=%d user=postgres dbname=postgres application_name=%s'"
            .formatted(primary.port(), slot));
    configure(settings);
    resume();
  }

  /** Makes the slot that a standby will use, unless it is there. */
  public void createPhysicalSlot(String slot) {
    execute(
        """
        SELECT pg_create_physical_replication_slot('%s', true)
        WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '%1$s')
        """
            .formatted(slot));
  }

  /**
   * Turns a standby into a primary, and returns once it takes writes. Not by a query, which the
   * last of the replay could cancel.
   */
  public void promote() {
    run("pg_ctl", "promote");
  }

  /** Leaves out the log, which the standby fetches, and what belongs to the running server. */
  private void copyFiles(Path from) throws IOException {
    Files.createDirectory(dataDirectory(), PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    giveToServer(dataDirectory());
    try (Stream<Path> files = Programs.filesBelow(from)) {
      for (Path file : files.map(from::relativize).toList()) {
        if (!file.toString().matches("postmaster\\..*|pg_replslot/.+|pg_wal/[0-9A-F]{24}.*")) {
          try {
            giveToServer(Files.copy(from.resolve(file), dataDirectory().resolve(file)));
          } catch (NoSuchFileException removedMeanwhile) {
            // Recovery does not need it.
          }
        }
      }
    }
  }

  private void write(String name, String content) {
    try {
      giveToServer(Files.writeString(dataDirectory().resolve(name), content));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The ids of the server's processes. */
  public List<Long> processes() {
    ProcessHandle postmaster = folder.process().orElseThrow();
    return Stream.concat(Stream.of(postmaster), postmaster.children())
        .map(ProcessHandle::pid)
        .toList();
  }

  public int port() {
    return folder.port();
  }

  public Path dataDirectory() {
    return folder.data();
  }

  /** The value for {@code source.url}. */
  public String url() {
    return url("postgres");
  }

  public String url(String database) {
    return folder.url(database);
  }

  public String jdbcUrl(String database) {
    return "jdbc:postgresql://127.0.0.1:" + port() + "/" + database + "?user=postgres";
  }

  public Connection connect() throws SQLException {
    return connect("postgres");
  }

  public Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(jdbcUrl(database));
  }

  /** Runs each statement in its own transaction, in the database {@code postgres}. */
  public void execute(String... statements) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The first value of the first row, in the database {@code postgres}. */
  public String query(String sql) {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      return rows.next() ? rows.getString(1) : null;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Leaves Tidemark no way to find a change's page, as before version 15, so that it scans keyless
   * tables.
   */
  public void hidePages() {
    if (majorVersion() >= 15) {
      execute(
          "CREATE EXTENSION pg_walinspect",
          "ALTER EXTENSION pg_walinspect DROP FUNCTION pg_get_wal_record_info");
    }
  }

  public int majorVersion() {
    return Integer.parseInt(query("SHOW server_version_num")) / 10_000;
  }

  /** Appends to postgresql.conf. It takes effect at the next start or reload. */
  public void configure(String... settings) {
    folder.configure(settings);
  }

  /** Lets the server read a file that a test has made. */
  public void giveToServer(Path file) {
    folder.giveToServer(file);
  }

  /** Shuts down cleanly. */
  public void stop() {
    run("pg_ctl", "stop", "-m", "fast");
  }

  /** Stops with no checkpoint: unwritten log is lost, and the next start recovers. */
  public void crash() {
    folder.kill();
  }

  /** Starts again on the same port after {@link #stop} or {@link #crash}. */
  public void resume() {
    try {
      folder.start();
    } catch (IllegalStateException e) {
      throw new IllegalStateException(log(), e);
    }
  }

  public void restart() {
    stop();
    resume();
  }

  /** Restarts with a wall clock that {@link FakeClock} sets through this file. */
  public void restartOn(Path clock) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("FAKETIME_DISABLE_SHM=1", "NO_FAKE_STAT=1"));
    FakeClock.environment(clock).forEach((name, value) -> command.add(name + "=" + value));
    String program = PostgresBinaries.directory().resolve("pg_ctl").toAbsolutePath().toString();
    command.addAll(List.of(program, "start", "-l", folder.log().toString()));
    stop();
    run("/usr/bin/env", command.toArray(String[]::new));
  }

  public String log() {
    try {
      Path log = folder.log();
      return Files.exists(log) ? new String(Files.readAllBytes(log), UTF_8) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs one of PostgreSQL's programs on this server, and returns its output. */
  public String run(String program, String... arguments) {
    return folder.run(program, arguments);
  }

  public String pgbench(String... arguments) {
    return run(PostgresBinaries.pgbench().orElseThrow().toString(), arguments);
  }

  public static boolean hasPgbench() {
    return PostgresBinaries.pgbench().isPresent();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    remove();
  }

  private void remove() {
    crash();
    Programs.delete(home);
  }
}
