package dev.tidemark.cli;

import dev.tidemark.config.Addresses;
import dev.tidemark.config.ConfigException;
import dev.tidemark.local.BrokerMain;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.access.LocalUserAccess;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "broker", description = "Runs a Kafka broker in the foreground, for trials.")
final class BrokerCommand implements Runnable {
  private static final List<String> ACCESS_PROPERTIES =
      List.of(
          "listeners",
          "listener.security.protocol.map",
          "authorizer.class.name",
          "principal.builder.class");

  @Option(names = "--dir", required = true, description = "Holds the broker's data.")
  private Path directory;

  @Option(
      names = "--bootstrap",
      defaultValue = "127.0.0.1:9092",
      paramLabel = "HOST:PORT[,...]",
      description = "Every broker of the cluster, the same on each. Default: ${DEFAULT-VALUE}.")
  private String bootstrap;

  @Option(names = "--index", description = "This broker's place in that list, from 0.")
  private int index;

  @Option(
      names = "--controllers",
      paramLabel = "HOST:PORT[,...]",
      description = "Each broker's controller address. Default: its own port plus one.")
  private @Nullable String controllers;

  @Option(
      names = "--stock",
      description = "Leaves threads, buffers and timers at Kafka's defaults.")
  private boolean stock;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A broker property.")
  private Map<String, String> properties = new TreeMap<>();

  @Option(
      names = "--users",
      split = ",",
      paramLabel = "USER",
      description = "On loopback, who may use it besides you and root; * for anyone.")
  private List<String> users = new ArrayList<>();

  @Override
  public void run() {
    List<InetSocketAddress> brokers = Addresses.parseAll("--bootstrap", bootstrap);
    List<InetSocketAddress> voters =
        controllers != null
            ? Addresses.parseAll("--controllers", controllers)
            : brokers.stream()
                .map(at ->
                    Addresses.parse(
                        "--controllers", Addresses.format(at.getHostString(), at.getPort() + 1)))
                .toList();
    if (index < 0 || index >= brokers.size() || voters.size() != brokers.size()) {
      throw new ConfigException("--index and --controllers must fit the list in --bootstrap");
    }
    Map<String, String> overrides = new TreeMap<>(stock ? BrokerSettings.STOCK : Map.of());
    overrides.putAll(properties);
    // Whoever sets up listeners or an authorizer has decided who gets in.
    if (ACCESS_PROPERTIES.stream().noneMatch(properties::containsKey)) {
      overrides.putAll(LocalUserAccess.settings(brokers.get(index), users));
    }
    BrokerMain.run(new BrokerSettings(directory, brokers, voters, index, overrides).write());
  }
}
