package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.source.MarkKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One node's process, with its own disk and its own routes to the source and to Kafka. */
public final class TestNode implements AutoCloseable {
  private final Path directory;
  private final int heapMegabytes;
  private final TcpProxy toSource;
  private final TcpProxy toKafka;
  private final Function<TestNode, String> config;
  private Map<String, String> environment = Map.of();
  private volatile JavaProcess process;
  private volatile boolean exitExpected;
  private MarkKey markKey;

  TestNode(
      Path directory,
      int heapMegabytes,
      TcpProxy toSource,
      TcpProxy toKafka,
      Function<TestNode, String> config) {
    this.directory = directory;
    this.heapMegabytes = heapMegabytes;
    this.toSource = toSource;
    this.toKafka = toKafka;
    this.config = config;
  }

  public TcpProxy toSource() {
    return toSource;
  }

  /** Null in a rig with several brokers. */
  public TcpProxy toKafka() {
    return toKafka;
  }

  /** Read from Kafka once, so ask only when the node has written a mark. */
  synchronized MarkKey markKey() {
    if (markKey == null) {
      try (Pipeline pipeline = Pipeline.open(Config.parse(config.apply(this)))) {
        markKey = pipeline.catalog().markKey();
      }
    }
    return markKey;
  }

  /** The only folder that the node writes to. */
  public Path disk() {
    return directory.resolve("disk");
  }

  public JavaProcess process() {
    return process;
  }

  public boolean running() {
    JavaProcess started = process;
    return started != null && started.isAlive();
  }

  /** Whether it was started and has ended by itself, which no fault should make it do. */
  boolean died() {
    JavaProcess started = process;
    return started != null && !started.isAlive() && !exitExpected;
  }

  /** A process that a signal ends says nothing, and its exit code is 128 and the signal. */
  String causeOfDeath() {
    return "%s died with exit code %d: %s"
        .formatted(this, process.awaitExit(Programs.PATIENCE), process.lastWords());
  }

  /** For each later start. */
  public void setEnvironment(Map<String, String> variables) {
    environment = variables;
  }

  /** What all its runs have printed. */
  public String log() {
    try {
      return Files.readString(directory.resolve("node.log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts it with the rig's present configuration, and does not wait. */
  public void start() {
    exitExpected = false;
    assertThat(process).as("%s is started twice", this).isNull();
    Path file = directory.resolve("node.toml");
    try {
      Files.createDirectories(disk());
      Files.writeString(file, config.apply(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    process =
        JavaProcess.start(
            directory.resolve("node.log"),
            List.of(
                "-Xmx" + heapMegabytes + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-Djava.io.tmpdir=" + directory),
            environment,
            "dev.tidemark.cli.Main",
            List.of("node", "--config", file.toString()));
  }

  /** SIGKILL. */
  public void kill() {
    assertThat(died()).as(this::causeOfDeath).isFalse();
    close();
  }

  /** SIGTERM. Call {@link #stop} before starting it again. */
  public void beginStop() {
    exitExpected = true;
    process.terminate();
  }

  /** SIGTERM, and waits for the end. */
  public void stop() {
    beginStop();
    process.awaitExit(Programs.PATIENCE);
    process = null;
  }

  public void freeze() {
    Programs.signal(process.pid(), "STOP");
  }

  public void wake() {
    Programs.signal(process.pid(), "CONT");
  }

  @Override
  public void close() {
    if (process != null) {
      exitExpected = true;
      process.kill();
      process = null;
    }
  }

  @Override
  public String toString() {
    return directory.getFileName().toString();
  }
}
