package dev.tidemark.testbed;

import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.Ports;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Starts brokers for tests and benchmarks. */
public final class Brokers {
  private Brokers() {}

  /** Starts a lone broker on a free loopback port, and returns once it serves. */
  public static Broker start(Path directory) {
    return start(directory, Ports.freeAddress(), Map.of());
  }

  public static Broker start(Path directory, String bootstrap, Map<String, String> overrides) {
    Broker broker = Broker.single(directory, bootstrap, overrides);
    broker.restart();
    return broker;
  }

  /** Starts a cluster on free loopback ports, and returns once every broker serves. */
  public static List<Broker> startCluster(Path directory, int size) {
    return startCluster(directory, size, Map.of());
  }

  public static List<Broker> startCluster(Path directory, int size, Map<String, String> overrides) {
    return startCluster(directory, Broker.freeAddresses(size), _ -> overrides);
  }

  /** {@code overrides} is given each broker's index. */
  static List<Broker> startCluster(
      Path directory, List<InetSocketAddress> clients, IntFunction<Map<String, String>> overrides) {
    int size = clients.size();
    List<InetSocketAddress> controllers = Broker.freeAddresses(size);
    List<Broker> brokers =
        IntStream.range(0, size)
            .mapToObj(index ->
                new BrokerSettings(
                    directory.resolve("broker-" + index),
                    clients,
                    controllers,
                    index,
                    overrides.apply(index)))
            .map(Broker::new)
            .toList();
    try {
      brokers.forEach(Broker::launch);
      brokers.forEach(Broker::awaitReady);
      return brokers;
    } catch (RuntimeException e) {
      brokers.forEach(Broker::close);
      throw e;
    }
  }
}
