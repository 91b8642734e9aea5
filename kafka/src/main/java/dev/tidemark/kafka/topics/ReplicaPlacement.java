package dev.tidemark.kafka.topics;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;

/**
 * Chooses the brokers of large tables' partitions. A follower fetches from each leader over one
 * connection, so a copy lasts as long as its busiest pair of brokers needs. Kafka deals leaders out
 * by count and not by size, and gives all of a leader's partitions the same few followers.
 *
 * <p>As in Kafka's own choice, a partition's replicas are in as many racks as there are.
 */
final class ReplicaPlacement {
  /** Smaller tables are many and alike, so chance spreads them well enough. */
  static final long LEAST_BYTES = 2 << 20;

  /** A staged chunk's size against that of its records in the output. */
  private static final double STAGED_SHARE = 0.55;

  /**
   * A partition of staged chunks, through which so many bytes of the tables will pass.
   *
   * @param replicas the brokers' ids, the leader's first
   */
  record Staging(List<Integer> replicas, long bytes) {}

  private record Pair(Node leader, Node follower) {}

  private final List<Node> brokers;
  private final Map<Node, Double> led = new HashMap<>();
  private final Map<Node, Double> held = new HashMap<>();
  private final Map<Pair, Double> fetched = new HashMap<>();

  private ReplicaPlacement(List<Node> brokers) {
    this.brokers = brokers;
  }

  /**
   * Those of the topics that are worth it, the largest first on the least loaded brokers. Of what
   * brokers hold already it knows only the staging, and among equals it prefers the first, so give
   * them in a random order.
   */
  static List<NewTopic> choose(
      List<NewTopic> topics, Map<String, Long> bytes, List<Node> brokers, List<Staging> staging) {
    List<NewTopic> large =
        topics.stream()
            .filter(topic -> bytes.getOrDefault(topic.name(), 0L) >= LEAST_BYTES)
            .filter(topic -> topic.replicationFactor() <= brokers.size())
            .sorted(Comparator.comparingLong(topic -> -share(topic, bytes)))
            .toList();

    int partitions = large.stream().mapToInt(NewTopic::numPartitions).sum();
    if (brokers.size() < 2 || partitions < 2) {
      return List.of();
    }
    double evenBytes =
        large.stream().mapToDouble(topic -> bytes.getOrDefault(topic.name(), 0L)).sum()
            / brokers.size();
    ReplicaPlacement placement = new ReplicaPlacement(brokers);
    staging.forEach(placement::count);
    List<NewTopic> chosen = new ArrayList<>();
    for (NewTopic topic : large) {
      double cost = cost(share(topic, bytes), evenBytes);
      Map<Integer, List<Integer>> replicas = new TreeMap<>();
      for (int partition = 0; partition < topic.numPartitions(); partition++) {
        replicas.put(partition, placement.place(topic.replicationFactor(), cost));
      }
      chosen.add(new NewTopic(topic.name(), replicas).configs(topic.configs()));
    }
    return chosen;
  }

  private void count(Staging partition) {
    double cost = STAGED_SHARE * partition.bytes();
    for (Node broker : brokers) {
      int place = partition.replicas().indexOf(broker.id());
      held.merge(broker, place >= 0 ? cost : 0, Double::sum);
      led.merge(broker, place == 0 ? cost : 0, Double::sum);
    }
  }

  /** The leader comes first. */
  private List<Integer> place(int count, double cost) {
    Node leader = brokers.stream().min(by(led).thenComparing(by(held))).orElseThrow();
    led.merge(leader, cost, Double::sum);
    List<Node> replicas = new ArrayList<>(List.of(leader));
    while (replicas.size() < count) {
      Node follower =
          brokers.stream()
              .filter(broker -> !replicas.contains(broker))
              .min(
                  Comparator.comparingLong((Node broker) -> inRackOf(broker, replicas))
                      .thenComparing(broker -> fetched.getOrDefault(new Pair(leader, broker), 0.0))
                      .thenComparing(by(held))
                      .thenComparing(by(led)))
              .orElseThrow();
      fetched.merge(new Pair(leader, follower), cost, Double::sum);
      replicas.add(follower);
    }
    replicas.forEach(broker -> held.merge(broker, cost, Double::sum));
    return replicas.stream().map(Node::id).toList();
  }

  static long inRackOf(Node broker, List<Node> others) {
    return others.stream().filter(other -> Objects.equals(other.rack(), broker.rack())).count();
  }

  private static Comparator<Node> by(Map<Node, Double> loads) {
    return Comparator.comparingDouble(broker -> loads.getOrDefault(broker, 0.0));
  }

  /**
   * A fetch carries one large batch of a partition, but the small ones of many. So a partition with
   * a broker's even share of the bytes takes about twice as long as many small ones would.
   */
  private static double cost(long bytes, double evenBytes) {
    return bytes * (1 + bytes / evenBytes);
  }

  private static long share(NewTopic topic, Map<String, Long> bytes) {
    return bytes.getOrDefault(topic.name(), 0L) / topic.numPartitions();
  }
}
