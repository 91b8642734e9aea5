package dev.tidemark.testbed;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/** A new PostgreSQL server with the settings of a production machine, fsync included. */
public final class PostgresProcess implements SourceServer {
  private static final long MOST_BUFFER_MEGABYTES = 6 << 10;

  private final PostgresFolder folder;

  /** {@code programs} is the folder that holds {@code initdb} and {@code pg_ctl}. */
  public PostgresProcess(Path programs, Path directory) {
    try {
      folder = new PostgresFolder(programs, Files.createDirectories(directory.resolve("postgres")));
      // Where the server runs as another user, it must be able to reach its folder.
      if (!Files.getOwner(directory).equals(Files.getOwner(directory.resolve("postgres")))) {
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx--x--x"));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot set PostgreSQL up: " + failure, failure);
    }
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
            .getTotalMemorySize();
    folder.initialize();
    folder.configure(
        "shared_buffers = " + Math.min(MOST_BUFFER_MEGABYTES, (memoryBytes >> 20) / 8) + "MB",
        "max_wal_size = 4GB",
        "max_slot_wal_keep_size = 16GB",
        "checkpoint_timeout = 30min",
        "max_connections = 200",
        "maintenance_work_mem = 1GB",
        "work_mem = 64MB");
    folder.start();
  }

  @Override
  public String url() {
    return folder.url("postgres");
  }

  @Override
  public Optional<ProcessHandle> process() {
    return folder.process();
  }

  @Override
  public void close() {
    folder.kill();
  }
}
