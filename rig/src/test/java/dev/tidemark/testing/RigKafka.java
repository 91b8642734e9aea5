package dev.tidemark.testing;

import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A rig's way to Kafka. With one broker, each node reaches it through a proxy of its own. Clients
 * go where the broker tells them, so each proxy needs a listener too.
 */
final class RigKafka implements AutoCloseable {
  private final int brokers;
  private final List<Integer> listeners = new ArrayList<>();
  private final List<TcpProxy> proxies = new ArrayList<>();

  RigKafka(int brokers, int nodes) {
    this.brokers = brokers;
    while (brokers == 1 && listeners.size() < nodes) {
      listeners.add(Ports.free());
      proxies.add(new TcpProxy(listeners.getLast()));
    }
  }

  /** Null if there are several brokers. */
  TcpProxy proxyOf(int node) {
    return proxies.isEmpty() ? null : proxies.get(node);
  }

  /** The caller closes the brokers. */
  List<Broker> start(Path directory, Map<String, String> settings) {
    if (brokers > 1) {
      return Brokers.startCluster(directory, brokers, settings);
    }
    String bootstrap = Ports.freeAddress();
    String controller = Ports.freeAddress();
    StringBuilder bound =
        new StringBuilder("CLIENT://" + bootstrap + ",CONTROLLER://" + controller);
    StringBuilder advertised = new StringBuilder(bound);
    StringBuilder protocols = new StringBuilder("CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT");
    for (int index = 0; index < listeners.size(); index++) {
      String listener = ",NODE" + index + "://127.0.0.1:";
      bound.append(listener).append(listeners.get(index));
      advertised.append(listener).append(proxies.get(index).port());
      protocols.append(",NODE").append(index).append(":PLAINTEXT");
    }
    Map<String, String> overrides = new HashMap<>(settings);
    overrides.putAll(
        Map.of(
            "controller.quorum.voters", "0@" + controller,
            "listeners", bound.toString(),
            "advertised.listeners", advertised.toString(),
            "listener.security.protocol.map", protocols.toString()));
    return List.of(Brokers.start(directory.resolve("broker"), bootstrap, overrides));
  }

  @Override
  public void close() {
    proxies.forEach(TcpProxy::close);
  }
}
