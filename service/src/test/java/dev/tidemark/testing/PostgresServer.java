package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real PostgreSQL server on a free loopback port, ready for capture. The superuser is {@code
 * postgres} and needs no password. Closing it removes its files.
 */
public final class PostgresServer implements AutoCloseable {
  /** PostgreSQL refuses to run as root. */
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  private static final int NOBODY = 65534;

  private final Path home;
  private final int port;
  private final Thread cleanUp = new Thread(this::remove);

  private PostgresServer() throws IOException {
    home = Files.createTempDirectory("tidemark-postgres-");
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    giveToServer(home);
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  /** Each setting is a line of postgresql.conf, such as {@code max_connections = 20}. */
  public static PostgresServer start(String... settings) {
    try {
      PostgresServer server = new PostgresServer();
      server.run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "-N");
      server.configure(
          "port = " + server.port,
          "listen_addresses = '127.0.0.1'",
          "unix_socket_directories = ''",
          "wal_level = logical",
          "max_slot_wal_keep_size = 4GB",
          "max_replication_slots = 64",
          "max_wal_senders = 64",
          "max_prepared_transactions = 10",
          // Killing the server loses nothing that it has handed to the operating system.
          "fsync = off");
      server.configure(settings);
      server.resume();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int port() {
    return port;
  }

  public Path dataDirectory() {
    return home.resolve("data");
  }

  /** The value for {@code source.url}. */
  public String url() {
    return url("postgres");
  }

  public String url(String database) {
    return "postgresql://postgres@127.0.0.1:" + port + "/" + database;
  }

  public String jdbcUrl(String database) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=postgres";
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

  public int majorVersion() {
    return Integer.parseInt(query("SHOW server_version_num")) / 10_000;
  }

  /** Appends to postgresql.conf. It takes effect at the next start or reload. */
  public void configure(String... settings) {
    try {
      Files.write(
          dataDirectory().resolve("postgresql.conf"), List.of(settings), StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the server read a file that a test has made. */
  public void giveToServer(Path file) throws IOException {
    if (ROOT) {
      Files.setAttribute(file, "unix:uid", NOBODY);
    }
  }

  /** Shuts down cleanly. */
  public void stop() {
    run("pg_ctl", "stop", "-m", "fast");
  }

  /** Stops with no checkpoint: unwritten log is lost, and the next start recovers. */
  public void crash() {
    run("pg_ctl", "stop", "-m", "immediate");
  }

  /** Starts again on the same port after {@link #stop} or {@link #crash}. */
  public void resume() {
    run("pg_ctl", "start", "-l", home.resolve("server.log").toString());
  }

  public void restart() {
    stop();
    resume();
  }

  public String log() {
    try {
      Path log = home.resolve("server.log");
      return Files.exists(log) ? new String(Files.readAllBytes(log), UTF_8) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs one of PostgreSQL's programs on this server, and returns its output. */
  public String run(String program, String... arguments) {
    try {
      List<String> command = new ArrayList<>();
      if (ROOT) {
        command.addAll(
            List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
      }
      command.add(PostgresBinaries.directory().resolve(program).toString());
      command.addAll(List.of(arguments));
      ProcessBuilder builder =
          new ProcessBuilder(command).directory(home.toFile()).redirectErrorStream(true);
      builder.environment().put("PGDATA", dataDirectory().toString());
      builder.environment().put("PGHOST", "127.0.0.1");
      builder.environment().put("PGPORT", Integer.toString(port));
      builder.environment().put("PGUSER", "postgres");
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IllegalStateException(program + " failed: " + output + log());
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
    remove();
  }

  private void remove() {
    if (Files.exists(dataDirectory().resolve("postmaster.pid"))) {
      crash();
    }
    delete(home);
  }

  static void delete(Path directory) {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
