package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A folder for one PostgreSQL server on a free loopback port, and the programs that work on it. */
public final class PostgresFolder {
  /** PostgreSQL refuses to run as root. */
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  private static final int NOBODY = 65534;

  private final Path programs;
  private final Path home;
  private final int port = Ports.free();

  /** {@code programs} holds {@code initdb} and {@code pg_ctl}, and {@code home} must exist. */
  public PostgresFolder(Path programs, Path home) {
    this.programs = programs.toAbsolutePath();
    this.home = home;
    giveToServer(home);
  }

  public int port() {
    return port;
  }

  public String url(String database) {
    return "postgresql://postgres@127.0.0.1:" + port + "/" + database;
  }

  public Path data() {
    return home.resolve("data");
  }

  public Path log() {
    return home.resolve("postgres.log");
  }

  /** Makes a database that can be captured. Its superuser, postgres, needs no password. */
  public void initialize() {
    run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync");
    configure(
        "port = " + port,
        "listen_addresses = '127.0.0.1'",
        "unix_socket_directories = ''",
        "wal_level = logical");
  }

  /** Appends lines to postgresql.conf. They take effect at the next start or reload. */
  public void configure(String... settings) {
    try {
      Files.write(data().resolve("postgresql.conf"), List.of(settings), StandardOpenOption.APPEND);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot configure PostgreSQL: " + failure, failure);
    }
  }

  /** Lets the server use a file that this process has made. */
  public void giveToServer(Path file) {
    try {
      if (ROOT) {
        Files.setAttribute(file, "unix:uid", NOBODY);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot give " + file + " to PostgreSQL: " + failure, failure);
    }
  }

  public void start() {
    run("pg_ctl", "start", "-l", log().toString());
  }

  /** Stops the server, if it runs, with no checkpoint. */
  public void kill() {
    if (process().isPresent()) {
      run("pg_ctl", "stop", "-m", "immediate");
    }
  }

  public Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(
          Long.parseLong(Files.readAllLines(data().resolve("postmaster.pid")).getFirst()));
    } catch (IOException stopped) {
      return Optional.empty();
    }
  }

  /** Runs a program on this server, and returns its output. A name is looked up in its folder. */
  public String run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
    }
    command.add(programs.resolve(program).toString());
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(home.toFile()).redirectErrorStream(true);
    builder.environment().put("PGDATA", data().toString());
    builder.environment().put("PGHOST", "127.0.0.1");
    builder.environment().put("PGPORT", Integer.toString(port));
    builder.environment().put("PGUSER", "postgres");
    try {
      Process child = builder.start();
      String output = new String(child.getInputStream().readAllBytes(), UTF_8);
      if (child.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(program + " failed: " + output);
      }
      return output;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }
}
