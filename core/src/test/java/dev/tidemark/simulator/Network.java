package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.ClusterMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** The control topics: two ordered logs and each node's mail, all of which can lose messages. */
final class Network {
  record Mail(String from, int shard, Slice message) {}

  final Partition<ClusterMessage> lead = new Partition<>();
  final Partition<ClusterMessage> beats = new Partition<>();
  final World.Bell spoken;

  private final Broker broker;
  private final Map<String, Deque<Mail>> mail = new HashMap<>();
  private final Map<String, Long> landsAt = new HashMap<>();

  Network(Broker broker) {
    this.broker = broker;
    spoken = broker.world.new Bell();
  }

  void speak(Host host, ClusterMessage message) {
    send(host, () -> (message instanceof ClusterMessage.Beat ? beats : lead).append(message));
  }

  void post(Host host, String to, int shard, byte[] message) {
    send(host, () -> inbox(to).add(new Mail(host.name, shard, Slice.of(message))));
  }

  Deque<Mail> inbox(String node) {
    return mail.computeIfAbsent(node, _ -> new ArrayDeque<>());
  }

  private void send(Host host, Runnable land) {
    World world = broker.world;
    if (broker.reachable(host) && !world.glitch()) {
      long at = landsAt.merge(host.name, world.now() + world.latency(), Math::max);
      world.after(
          at - world.now(),
          () -> {
            land.run();
            spoken.fire();
          });
    }
  }
}
