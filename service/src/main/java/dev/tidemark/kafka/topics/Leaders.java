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
final class Leaders {
  /** Smaller tables are many and alike, so chance spreads them well enough. */
  private static final long LEAST_BYTES = 16 << 20;

  private Leaders() {}

  /** Those of the topics that are worth it, the largest first on the least loaded brokers. */
  static List<NewTopic> choose(
      List<NewTopic> topics, Map<String, Long> bytes, List<Integer> brokers) {
    Map<Integer, Long> led = new TreeMap<>();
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
    for (NewTopic topic : large) {
      Map<Integer, List<Integer>> replicas = new TreeMap<>();
      for (int partition = 0; partition < topic.numPartitions(); partition++) {
        // The runner-up comes second, so a broker's successors are spread by load as well.
        List<Integer> order = new ArrayList<>(brokers);
        order.sort(Comparator.comparingLong(broker -> led.getOrDefault(broker, 0L)));
        led.merge(order.getFirst(), share(topic, bytes), Long::sum);
        replicas.put(partition, order);
      }
      chosen.add(new NewTopic(topic.name(), replicas).configs(topic.configs()));
    }
    return chosen;
  }

  private static long share(NewTopic topic, Map<String, Long> bytes) {
    return bytes.getOrDefault(topic.name(), 0L) / topic.numPartitions();
  }
}
