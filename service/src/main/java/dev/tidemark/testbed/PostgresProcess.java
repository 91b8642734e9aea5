package dev.tidemark.testbed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.local.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A new PostgreSQL server with the settings of a production machine, fsync included. */
public final class PostgresProcess implements SourceServer {
  /** PostgreSQL refuses to run as root. */
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  private static final int NOBODY = 65534;
  private static final long MOST_BUFFER_MEGABYTES = 6 << 10;

  private final Path programs;
  private final Path home;
  private final int port = Ports.free();

  /** {@code programs} is the folder that holds {@code initdb} and {@code pg_ctl}. */
  public PostgresProcess(Path programs, Path directory) {
    this.programs = programs.toAbsolutePath();
    home = directory.resolve("postgres");
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getTotalMemorySize();
    try {
      Files.createDirectories(home);
      if (ROOT) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
        Files.setAttribute(home, "unix:uid", NOBODY);
      }
      run("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync");
      Files.write(
          home.resolve("data/postgresql.conf"),
          List.of(
              "port = " + port,
              "listen_addresses = '127.0.0.1'",
              "unix_socket_directories = ''",
              "wal_level = logical",
              "shared_buffers = " + Math.min(MOST_BUFFER_MEGABYTES, (memoryBytes >> 20) / 8) + "MB",
              "max_wal_size = 4GB",
              "max_slot_wal_keep_size = 16GB",
              "checkpoint_timeout = 30min",
              "max_connections = 200",
              "maintenance_work_mem = 1GB",
              "work_mem = 64MB"),
          StandardOpenOption.APPEND);
      run("pg_ctl", "start", "-l", home.resolve("postgres.log").toString());
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot set PostgreSQL up: " + failure, failure);
    }
  }

  @Override
  public String url() {
    return "postgresql://postgres@127.0.0.1:" + port + "/postgres";
  }

  @Override
  public Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(
          Long.parseLong(Files.readAllLines(home.resolve("data/postmaster.pid")).getFirst()));
    } catch (IOException stopped) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    if (process().isPresent()) {
      run("pg_ctl", "stop", "-m", "immediate");
    }
  }

  private void run(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY, "--regid=" + NOBODY, "--clear-groups"));
    }
    command.addAll(
        List.of(programs.resolve(program).toString(), "-D", home.resolve("data").toString()));
    command.addAll(List.of(arguments));
    try {
      Process child =
          new ProcessBuilder(command).directory(home.toFile()).redirectErrorStream(true).start();
      String output = new String(child.getInputStream().readAllBytes(), UTF_8);
      if (child.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(program + " failed: " + output);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }
}
