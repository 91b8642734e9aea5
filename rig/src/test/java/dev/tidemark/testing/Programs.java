package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Runs the system's small programs, and waits for things. */
public final class Programs {
  /** Long enough for a slow machine. Tests wait for results; they do not time them. */
  public static final Duration PATIENCE = Duration.ofMinutes(3);

  private Programs() {}

  public static boolean installed(String program) {
    return find(program, System.getenv("PATH")).isPresent();
  }

  /** Looks in each of some folders, which are joined by colons. */
  static Optional<Path> find(String program, String folders) {
    return Arrays.stream(folders.split(":", -1))
        .map(folder -> Path.of(folder, program).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Returns its standard output, and fails unless it exits 0. */
  public static String run(String... command) {
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as("the exit code of %s", List.of(command)).isZero();
      return output;
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  public static void copy(Path from, Path to) {
    delete(to);
    run("cp", "-pR", from.toString(), to.toString());
  }

  public static void delete(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** All below a folder, parents first. Its program may run, and delete files meanwhile. */
  public static Stream<Path> filesBelow(Path directory) {
    return Stream.ofNullable(directory.toFile().listFiles())
        .flatMap(Arrays::stream)
        .flatMap(file -> Stream.concat(Stream.of(file.toPath()), filesBelow(file.toPath())));
  }

  public static void signal(long pid, String signal) {
    run("sh", "-c", "kill -" + signal + " " + pid);
  }

  public static void await(String what, BooleanSupplier condition) {
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - end > 0) {
        throw new AssertionError("gave up waiting until " + what);
      }
      sleep(Duration.ofMillis(25));
    }
  }

  public static void sleep(Duration duration) {
    long end = System.nanoTime() + duration.toNanos();
    while (end - System.nanoTime() > 0) {
      LockSupport.parkNanos(end - System.nanoTime());
    }
  }
}
