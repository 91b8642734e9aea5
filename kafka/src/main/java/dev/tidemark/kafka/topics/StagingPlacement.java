package dev.tidemark.kafka.topics;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.apache.kafka.common.Node;

/**
 * Chooses the brokers of a shard's further partitions for staged chunks. They are there so that a
 * chunk can avoid a slow broker, so they share as few as they can with each other and with the
 * shard's own partition. Kafka would give neighbouring partitions two brokers in common.
 */
final class StagingPlacement {
  private final List<Node> brokers;
  private final Random random;
  private final Map<Integer, Integer> held = new HashMap<>();

  /** The partitions of the shard that is being placed. */
  private final List<List<Integer>> ofShard = new ArrayList<>();

  private StagingPlacement(List<Node> brokers, Random random) {
    this.brokers = new ArrayList<>(brokers);
    this.random = random;
  }

  /**
   * The replicas of {@code perShard} partitions for each shard in turn, the leader's id first.
   *
   * @param own the replicas of each shard's own partition, likewise
   * @param brokers at least as many as a partition has replicas
   */
  static Map<Integer, List<Integer>> choose(
      List<List<Integer>> own, int perShard, List<Node> brokers, Random random) {
    StagingPlacement placement = new StagingPlacement(brokers, random);
    own.forEach(placement::count);
    Map<Integer, List<Integer>> chosen = new TreeMap<>();
    for (List<Integer> first : own) {
      placement.ofShard.clear();
      placement.ofShard.add(first);
      for (int index = 0; index < perShard; index++) {
        chosen.put(chosen.size(), placement.place());
      }
    }
    return chosen;
  }

  private List<Integer> place() {
    Collections.shuffle(brokers, random);
    List<Node> replicas = new ArrayList<>();
    while (replicas.size() < TopicSettings.REPLICAS) {
      replicas.add(
          brokers.stream()
              .filter(broker -> !replicas.contains(broker))
              .min(
                  Comparator.comparingLong((Node one) -> ReplicaPlacement.inRackOf(one, replicas))
                      .thenComparingLong(this::heldOfShard)
                      .thenComparingInt(one -> held.getOrDefault(one.id(), 0)))
              .orElseThrow());
    }
    Collections.shuffle(replicas, random);
    replicas.sort(Comparator.comparingLong(this::ledOfShard));
    List<Integer> ids = replicas.stream().map(Node::id).toList();
    ofShard.add(ids);
    count(ids);
    return ids;
  }

  private void count(List<Integer> replicas) {
    replicas.forEach(id -> held.merge(id, 1, Integer::sum));
  }

  private long heldOfShard(Node broker) {
    return ofShard.stream().filter(ids -> ids.contains(broker.id())).count();
  }

  private long ledOfShard(Node broker) {
    return ofShard.stream().filter(ids -> ids.getFirst() == broker.id()).count();
  }
}
