package dev.tidemark.kafka.protocol.connection;

import static java.util.stream.Collectors.joining;

import dev.tidemark.config.Addresses;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.Node;

/**
 * Names the mistake that keeps a process from Kafka. Kafka's own clients report each of them as a
 * time-out. Safe to share between threads.
 */
final class FirstContact {
  private final List<InetSocketAddress> bootstrap;
  private final String protocol;
  private volatile boolean isMade;

  FirstContact(KafkaOptions options) {
    bootstrap = Addresses.parseAll("kafka.bootstrap", options.bootstrap());
    protocol =
        options
            .properties()
            .getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "PLAINTEXT")
            .toUpperCase(Locale.ROOT);
  }

  /**
   * Comes before a client is made, as one without TLS would take another protocol's answer for a
   * length, and run out of memory. A broker that is only away is left to the client to wait for.
   */
  void refuseOtherProtocols() {
    if (isMade || expected() == Listener.TLS) {
      return;
    }
    Optional<String> mistake = Optional.empty();
    for (InetSocketAddress address : bootstrap) {
      Listener found = Listener.at(address);
      if (found == expected()) {
        isMade = true;
        return;
      }
      if (found.hasAnswered()) {
        mistake = Optional.of(found.describe(address));
      }
    }
    if (mistake.isPresent()) {
      throw new PipelineException("cannot connect to Kafka: " + mistake.get());
    }
  }

  /** Why a call got no answer. {@code advertised} asks a bootstrap address for the brokers. */
  Optional<String> explainSilence(Supplier<List<Node>> advertised) {
    Optional<String> wrongAddresses = noneFits(bootstrap);
    if (wrongAddresses.isPresent()) {
      return wrongAddresses;
    }
    List<InetSocketAddress> brokers =
        advertised.get().stream()
            .map(broker -> InetSocketAddress.createUnresolved(broker.host(), broker.port()))
            .toList();
    if (!brokers.isEmpty()) {
      return noneFits(brokers)
          .map(why -> "the brokers' advertised.listeners cannot be used from here: " + why);
    }
    return protocol.startsWith("SASL_")
        ? Optional.empty()
        : Optional.of(
            "it takes connections but no requests; if it wants a login, set security.protocol to SASL_"
                + protocol
                + ", with sasl.mechanism and sasl.jaas.config");
  }

  /** What is wrong with each address, unless one is right. */
  private Optional<String> noneFits(List<InetSocketAddress> addresses) {
    List<Optional<String>> faults = addresses.parallelStream().map(this::fault).toList();
    return faults.contains(Optional.<String>empty())
        ? Optional.empty()
        : Optional.of(faults.stream().limit(3).flatMap(Optional::stream).collect(joining("; ")));
  }

  private Optional<String> fault(InetSocketAddress address) {
    Listener found = Listener.at(address);
    return found == expected() ? Optional.empty() : Optional.of(found.describe(address));
  }

  private Listener expected() {
    return protocol.endsWith("SSL") ? Listener.TLS : Listener.PLAINTEXT;
  }
}
