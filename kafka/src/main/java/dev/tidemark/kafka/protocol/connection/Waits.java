package dev.tidemark.kafka.protocol.connection;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Node;

/** How long one {@link BrokerClient} has waited for each broker. For one thread at a time. */
public final class Waits {
  private final Map<Integer, Long> millisByBroker = new HashMap<>();

  public void add(Node broker, long millis) {
    millisByBroker.merge(broker.id(), millis, Long::sum);
  }

  /** The id of the broker that it has waited for longest since the last call. */
  public Optional<Integer> takeSlowest() {
    Optional<Integer> slowest =
        millisByBroker.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
    millisByBroker.clear();
    return slowest;
  }
}
