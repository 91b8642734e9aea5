package dev.tidemark.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.failure.Polling;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A JVM on this class path, with its output appended to a log file. It may outlive this JVM. */
public final class JavaProcess implements AutoCloseable {
  /** A system property with options, one on each line, for every JVM that this one starts. */
  public static final String CHILD_OPTIONS = "tidemark.child.options";

  static final String TIDEMARK = "dev.tidemark.cli.Main";
  private static final String TAG = "-Dtidemark.process=";
  private static final Duration GRACE = Duration.ofSeconds(30);
  private static final Duration NAP = Duration.ofMillis(25);

  private final ProcessHandle handle;
  private final String tag;
  private final Path log;
  private final long logStart;
  private final @Nullable Process child;

  private JavaProcess(
      ProcessHandle handle, String tag, Path log, long logStart, @Nullable Process child) {
    this.handle = handle;
    this.tag = tag;
    this.log = log;
    this.logStart = logStart;
    this.child = child;
  }

  /** Runs a {@code tidemark} command. */
  public static JavaProcess tidemark(Path log, List<String> jvmOptions, String... arguments) {
    return start(log, jvmOptions, Map.of(), TIDEMARK, List.of(arguments));
  }

  public static JavaProcess start(
      Path log,
      List<String> jvmOptions,
      Map<String, String> environment,
      String mainClass,
      List<String> arguments) {
    String tag = UUID.randomUUID().toString();
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The tag goes first, as only the start of a long command line can be read back.
    command.add(TAG + tag);
    command.add("--enable-native-access=ALL-UNNAMED");
    System.getProperty(CHILD_OPTIONS, "").lines().forEach(command::add);
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    try {
      Files.createDirectories(requireNonNull(log.toAbsolutePath().getParent()));
      File file = log.toFile();
      long logStart = file.length();
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(file));
      builder.environment().putAll(environment);
      Process child = builder.start();
      child.getOutputStream().close();
      return new JavaProcess(child.toHandle(), tag, log, logStart, child);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start a process: " + e.getMessage(), e);
    }
  }

  /** The process that was {@linkplain #save saved} in this file, if it still runs. */
  public static Optional<JavaProcess> find(Path pidFile, Path log) {
    if (!Files.exists(pidFile)) {
      return Optional.empty();
    }
    try {
      List<String> lines = Files.readAllLines(pidFile);
      if (lines.size() != 3
          || !(lines.get(0) + " " + lines.get(2)).matches("\\d{1,18} \\d{1,18}")) {
        return Optional.empty();
      }
      return ProcessHandle.of(Long.parseLong(lines.get(0)))
          .map(found ->
              new JavaProcess(found, lines.get(1), log, Long.parseLong(lines.get(2)), null))
          .filter(JavaProcess::isAlive);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the id on the first line, then what {@link #find} needs. */
  public void save(Path pidFile) {
    try {
      Files.writeString(pidFile, pid() + "\n" + tag + "\n" + logStart + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long pid() {
    return handle.pid();
  }

  /** False for a dead process that nobody has reaped, too. */
  public boolean isAlive() {
    return child != null
        ? child.isAlive()
        : handle.info().commandLine().orElse("").contains(TAG + tag + " ");
  }

  /** What this process has printed so far. */
  public String output() {
    try (InputStream in = Files.newInputStream(log)) {
      // A file that is shorter than it was has been rotated.
      in.skipNBytes(Files.size(log) < logStart ? 0 : logStart);
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until the process prints this text. Fails with its last words if it ends first. */
  public void awaitOutput(String text, Duration timeout) {
    Polling.until(timeout, NAP, () -> output().contains(text) || !isAlive());
    if (!output().contains(text)) {
      throw new IllegalStateException(
          (isAlive() ? "not ready after " + timeout.toSeconds() + " s" : lastWords())
              + " (see "
              + log
              + ")");
    }
  }

  /** The line of its output that most likely says why the process ended. */
  public String lastWords() {
    List<String> lines = output().lines().filter(line -> line.matches("\\S.*")).toList();
    return lines.reversed().stream()
        .filter(line -> line.matches("tidemark: .*|Caused by: .*|Unrecognized .*option.*"))
        .findFirst()
        .orElse(lines.isEmpty() ? "the process ended" : lines.getLast())
        .replaceFirst("^(tidemark|Caused by): ", "");
  }

  /** Waits for a process that this JVM started, and returns its exit code. */
  public int awaitExit(Duration timeout) {
    if (!Polling.until(timeout, NAP, () -> !isAlive())) {
      throw new IllegalStateException("still running after " + timeout.toSeconds() + " s: " + log);
    }
    return requireNonNull(child).exitValue();
  }

  /** Sends SIGTERM, and does not wait. */
  public void terminate() {
    if (isAlive()) {
      handle.destroy();
    }
  }

  /** Sends SIGKILL, and waits for the end. */
  public void kill() {
    if (isAlive()) {
      handle.destroyForcibly();
    }
    Polling.until(GRACE, NAP, () -> !isAlive());
  }

  /** Asks the process to stop, and kills it if it has not after 30 seconds. */
  public void stop() {
    stopAll(List.of(this));
  }

  /** As {@link #stop}, side by side. */
  public static void stopAll(List<JavaProcess> processes) {
    processes.forEach(JavaProcess::terminate);
    Polling.until(GRACE, NAP, () -> processes.stream().noneMatch(JavaProcess::isAlive));
    processes.forEach(JavaProcess::kill);
  }

  /** Kills the process. */
  @Override
  public void close() {
    kill();
  }
}
