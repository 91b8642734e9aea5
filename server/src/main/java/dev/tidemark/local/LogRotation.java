package dev.tidemark.local;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds the file that a process's own output is appended to. The process outlives the command that
 * started it, so it does this itself. It cannot reopen its output, so it copies the file and then
 * empties it.
 */
public final class LogRotation {
  static final long LIMIT_BYTES = 16 << 20;

  private static final String PROPERTY = "tidemark.log";
  private static final int KEPT_FILES = 3;
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private LogRotation() {}

  /** The JVM option that has a process rotate this file. */
  static String option(Path log) {
    return "-D" + PROPERTY + "=" + log.toAbsolutePath();
  }

  /** Does nothing in a process that was not given the {@link #option}. */
  public static void start() {
    String file = System.getProperty(PROPERTY);
    if (file != null) {
      Path log = Path.of(file);
      rotateIfFull(log);
      Thread.ofPlatform().daemon().name("log-rotation").start(() -> watch(log));
    }
  }

  private static void watch(Path log) {
    while (true) {
      LockSupport.parkNanos(INTERVAL.toNanos());
      rotateIfFull(log);
    }
  }

  static void rotateIfFull(Path log) {
    if (log.toFile().length() < LIMIT_BYTES) {
      return;
    }
    try {
      for (int age = KEPT_FILES - 1; age > 0; age--) {
        if (Files.exists(older(log, age))) {
          Files.move(older(log, age), older(log, age + 1), REPLACE_EXISTING);
        }
      }
      // Whoever logs holds this lock, so no line falls between the copy and the emptying.
      synchronized (System.err) {
        Files.copy(log, older(log, 1), REPLACE_EXISTING);
        Files.write(log, new byte[0]);
      }
    } catch (IOException e) {
      System.err.println("cannot rotate " + log + ": " + e);
    }
  }

  private static Path older(Path log, int age) {
    return log.resolveSibling(log.getFileName() + "." + age);
  }
}
