package dev.tidemark.kafka.topics;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Chooses the leaders of large tables' partitions. A follower fetches from each leader over one
 * connection, so a copy lasts as long as its busiest leader needs. Kafka deals leaders out by
 * count, which gives the broker with the largest table a full share of all the others too.
 *
 * <p>It chooses only where every broker holds every partition, so that it cannot undo Kafka's care
 * for racks and disks.
 */
final class LeaderPlacement {
  /** Smaller tables are many and alike, so chance spreads them well enough. */
  private static final long LEAST_BYTES = 2 << 20;

  private LeaderPlacement() {}

  /** Those of the topics that are worth it, the largest first on the least loaded brokers. */
  static List<NewTopic> choose(
      List<NewTopic> topics, Map<String, Long> bytes, List<Integer> brokers) {
    Map<Integer, Double> led = new TreeMap<>();
    List<NewTopic> chosen = new ArrayList<>();
    List<NewTopic> large =
        topics.stream()
            .filter(topic -> bytes.getOrDefault(topic.name(), 0L) >= LEAST_BYTES)
            .filter(topic -> topic.replicationFactor() == brokers.size())
            .sorted(Comparator.comparingLong(topic -> -share(topic, bytes)))
            .toList();
    if (large.size() < 2 || brokers.size() < 2) {
      return List.of();
    }
    double evenBytes =
        large.stream().mapToDouble(topic -> bytes.getOrDefault(topic.name(), 0L)).sum()
            / brokers.size();
    for (NewTopic topic : large) {
      Map<Integer, List<Integer>> replicas = new TreeMap<>();
      for (int partition = 0; partition < topic.numPartitions(); partition++) {
        // The runner-up comes second, so a broker's successors are spread by load as well.
        List<Integer> order = new ArrayList<>(brokers);
        order.sort(Comparator.comparingDouble(broker -> led.getOrDefault(broker, 0.0)));
        led.merge(order.getFirst(), cost(share(topic, bytes), evenBytes), Double::sum);
        replicas.put(partition, order);
      }
      chosen.add(new NewTopic(topic.name(), replicas).configs(topic.configs()));
    }
    return chosen;
  }

  /**
   * A partition has few batches in flight, and by itself fills only about half of a connection. So
   * one with a broker's even share of the bytes takes twice as long as many small ones would.
   */
  private static double cost(long bytes, double evenBytes) {
    return bytes * (1 + bytes / evenBytes);
  }

  private static long share(NewTopic topic, Map<String, Long> bytes) {
    return bytes.getOrDefault(topic.name(), 0L) / topic.numPartitions();
  }
}
