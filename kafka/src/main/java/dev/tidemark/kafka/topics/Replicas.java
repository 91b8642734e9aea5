package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.protocol.connection.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds how many replicas the cluster has room for, and adds those that topics lack. */
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  private final Admin admin;

  Replicas(Admin admin) {
    this.admin = admin;
  }

  /** Of the partition that has the fewest. */
  static int of(TopicDescription topic) {
    return topic.partitions().stream().mapToInt(one -> one.replicas().size()).min().orElse(0);
  }

  /**
   * Kafka lists only the brokers that run, but also places replicas on those that are down. So it
   * is asked what it would create.
   */
  int possible(String unusedName, int runningBrokers) {
    for (int replicas = TopicSettings.REPLICAS; replicas > runningBrokers; replicas--) {
      var trial =
          admin.createTopics(
              List.of(new NewTopic(unusedName, 1, (short) replicas)),
              new CreateTopicsOptions().validateOnly(true));
      // Kafka checks the number of brokers before it applies a topic policy, so any other refusal
      // still means that there are enough.
      if (!(Futures.refusal("count the brokers", trial.all()).orElse(null)
          instanceof InvalidReplicationFactorException)) {
        return replicas;
      }
    }
    return Math.min(TopicSettings.REPLICAS, runningBrokers);
  }

  /**
   * Returns the topics for which Kafka refuses. It copies the others' records in the background.
   */
  Set<String> grow(Collection<TopicDescription> topics, Collection<Node> brokers, int replicas) {
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    for (TopicDescription topic : topics) {
      for (TopicPartitionInfo info : topic.partitions()) {
        TopicPartition partition = new TopicPartition(topic.name(), info.partition());
        if (info.replicas().size() < replicas) {
          moves.put(partition, Optional.of(widened(partition, info.replicas(), brokers, replicas)));
        }
      }
    }
    Set<String> refused = new HashSet<>();
    TopicMaker.inRequests(moves, some -> admin.alterPartitionReassignments(some).values())
        .forEach((partition, _) -> refused.add(partition.topic()));
    if (refused.size() < topics.size()) {
      LOG.info("Raising {} topics to {} replicas", topics.size() - refused.size(), replicas);
    }
    return refused;
  }

  /** Nodes that race choose alike. A rack that has no replica yet goes first. */
  private static NewPartitionReassignment widened(
      TopicPartition partition, List<Node> present, Collection<Node> brokers, int replicas) {
    List<Node> chosen = new ArrayList<>(present);
    List<Node> others = new ArrayList<>(brokers);
    others.removeIf(broker -> present.stream().anyMatch(one -> one.id() == broker.id()));
    others.sort(Comparator.comparingInt(Node::id));
    Collections.rotate(others, partition.hashCode());
    while (chosen.size() < replicas) {
      others.sort(
          Comparator.comparing(broker ->
              chosen.stream().anyMatch(one -> Objects.equals(one.rack(), broker.rack()))));
      chosen.add(others.removeFirst());
    }
    return new NewPartitionReassignment(chosen.stream().map(Node::id).toList());
  }
}
