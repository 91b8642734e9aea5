package dev.tidemark.local;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Addresses;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real Kafka broker in a child process. It can be killed and started again on the same data. */
public final class Broker implements AutoCloseable {
  static final String READY = "Kafka Server started";
  static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final BrokerSettings settings;
  private @Nullable JavaProcess process;

  /** Does not start it. */
  public Broker(BrokerSettings settings) {
    this.settings = settings;
  }

  public static Broker single(Path directory, String bootstrap, Map<String, String> overrides) {
    List<InetSocketAddress> address = List.of(Addresses.parse("kafka.bootstrap", bootstrap));
    return new Broker(new BrokerSettings(directory, address, freeAddresses(1), 0, overrides));
  }

  /** The addresses of every broker in its cluster. */
  public String bootstrap() {
    return settings.brokers().stream().map(Addresses::format).collect(Collectors.joining(","));
  }

  public JavaProcess process() {
    return requireNonNull(process, "the broker has not been started");
  }

  /** Kills the broker if it runs, starts it, and returns once it serves. */
  public void restart() {
    launch();
    awaitReady();
  }

  /** As {@link #restart}, without the wait: a broker serves only once most of its peers run. */
  public JavaProcess launch() {
    close();
    Path log = settings.directory().resolve("broker.log");
    process =
        JavaProcess.start(
            log,
            List.of(
                "-Xms256m",
                "-Xmx4g",
                "-XX:MaxGCPauseMillis=20",
                "-XX:-UsePerfData",
                LogRotation.option(log)),
            Map.of(),
            BrokerMain.class.getName(),
            List.of(settings.write().toString()));
    return process;
  }

  public void awaitReady() {
    try {
      process().awaitOutput(READY, START_TIMEOUT);
    } catch (IllegalStateException e) {
      close();
      throw new IllegalStateException(
          "the broker at " + bootstrap() + " did not start: " + e.getMessage(), e);
    }
  }

  /** Kills the broker, and keeps its data. */
  @Override
  public void close() {
    if (process != null) {
      process.kill();
    }
  }

  public static List<InetSocketAddress> freeAddresses(int count) {
    return Stream.generate(() -> Addresses.parse("a port", Ports.freeAddress()))
        .limit(count)
        .toList();
  }
}
