package dev.tidemark.kafka.protocol.connection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * What brokers say of topics now. An admin client would do, but after a broker has died silently it
 * can go on asking that one until its call times out.
 */
public final class TopicMetadata {
  private TopicMetadata() {}

  /** Any one broker's, which may be out of date. */
  public static MetadataResponse.TopicMetadata describe(BrokerClient brokerClient, String topic) {
    var answer = (MetadataResponse) brokerClient.callAny("look up " + topic, about(List.of(topic)));
    return answer.topicMetadata().iterator().next();
  }

  /** Each partition's replicas, the preferred leader first. Empty if one broker lacks the topic. */
  public static Map<Integer, List<Integer>> replicas(BrokerClient brokerClient, String topic) {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    describe(brokerClient, topic)
        .partitionMetadata()
        .forEach(one -> replicas.put(one.partition(), one.replicaIds));
    return replicas;
  }

  /** The topic's id, if one broker knows the topic with at least so many partitions. */
  public static Optional<Uuid> id(BrokerClient brokerClient, String topic, int partitions) {
    return Optional.of(describe(brokerClient, topic))
        .filter(found -> found.error() == Errors.NONE)
        .filter(found -> found.partitionMetadata().size() >= partitions)
        .map(MetadataResponse.TopicMetadata::topicId);
  }

  /** A broker that has been cut off does not know the topics that were made meanwhile. */
  public static boolean exists(BrokerClient brokerClient, String topic) {
    return describe(brokerClient, topic).error() != Errors.UNKNOWN_TOPIC_OR_PARTITION
        || missing(brokerClient, List.of(topic)).isEmpty();
  }

  /** Those of these topics that no broker knows. */
  public static Set<String> missing(BrokerClient brokerClient, List<String> topics) {
    Set<String> missing = new HashSet<>(topics);
    if (!missing.isEmpty()) {
      for (MetadataResponse answer : confirmed(brokerClient, topics, List.of())) {
        missing.retainAll(answer.topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
      }
    }
    return missing;
  }

  /** Those of these topics that every broker knows, and that are not denied. */
  public static Set<String> present(BrokerClient brokerClient, List<String> topics) {
    Set<String> present = new HashSet<>(topics);
    confirmed(brokerClient, topics, List.of())
        .forEach(answer -> present.retainAll(answer.topicsByError(Errors.NONE)));
    return present;
  }

  /**
   * Answers of which one is up to date. A broker that is cut off from the controllers goes on with
   * its old view, and no count of brokers outvotes it, as most may be cut off. But only a replica
   * that is alive in that view can have taken a partition over. So all of those are heard, and
   * those in their views in turn, as a successor may have been cut off too. One that is silent is
   * waited for until Kafka gives it up, as a write would wait for it.
   *
   * @param partitions those that the answers must be right about; all of a topic that has none here
   */
  static List<MetadataResponse> confirmed(
      BrokerClient brokerClient, List<String> topics, Collection<TopicPartition> partitions) {
    Retries retries = brokerClient.retries("ask the replicas of " + topics.getFirst());
    while (true) {
      Node first = brokerClient.anyBroker();
      // An address to bootstrap from has no id, and may stand for any broker.
      if (first != null && first.id() >= 0) {
        List<MetadataResponse> answers =
            askAround(
                Stream.concat(Stream.of(first), brokerClient.replicas(partitions).stream())
                    .toList(),
                partitions,
                brokers -> describe(brokerClient, brokers, topics),
                (broker, view) -> EligibleReplicas.areAlive(brokerClient, broker, view));
        if (!answers.isEmpty()) {
          return answers;
        }
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }

  private static Map<Node, MetadataResponse> describe(
      BrokerClient brokerClient, List<Node> brokers, List<String> topics) {
    Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
    brokers.forEach(broker -> requests.put(broker, about(topics)));
    Map<Node, MetadataResponse> answers = new HashMap<>();
    brokerClient
        .call(requests)
        .forEach((broker, answer) -> answers.put(broker, (MetadataResponse) answer));
    return answers;
  }

  /**
   * Empty unless some of the answers that count {@link #confirmEachOther}.
   *
   * @param first those to begin with. The likely replicas among them save a round trip.
   * @param ask asks these brokers side by side, and leaves out the silent ones
   */
  static List<MetadataResponse> askAround(
      List<Node> first,
      Collection<TopicPartition> partitions,
      Function<List<Node>, Map<Node, MetadataResponse>> ask,
      BiPredicate<Node, MetadataResponse> counts) {
    Map<String, Set<Integer>> numbers =
        partitions.stream()
            .collect(
                Collectors.groupingBy(
                    TopicPartition::topic,
                    Collectors.mapping(TopicPartition::partition, Collectors.toSet())));
    List<MetadataResponse> answers = new ArrayList<>();
    Map<Integer, List<Integer>> witnessIds = new HashMap<>();
    Set<Integer> asked = new HashSet<>();
    List<Node> wanted = new ArrayList<>(first);
    Deque<Node> others = new ArrayDeque<>();
    while (!wanted.isEmpty() || !confirmEachOther(witnessIds)) {
      if (wanted.isEmpty() && others.isEmpty()) {
        return List.of();
      }
      List<Node> next = new ArrayList<>(wanted.isEmpty() ? List.of(others.remove()) : wanted);
      wanted.clear();
      next.removeIf(broker -> !asked.add(broker.id()));
      Map<Node, MetadataResponse> heard = next.isEmpty() ? Map.of() : ask.apply(next);
      for (Node broker : next) {
        MetadataResponse answer = heard.get(broker);
        if (answer != null) {
          List<Node> witnesses = witnesses(answer, numbers);
          answers.add(answer);
          if (counts.test(broker, answer)) {
            witnessIds.put(broker.id(), witnesses.stream().map(Node::id).toList());
          }
          wanted.addAll(witnesses);
          others.addAll(answer.brokers());
        }
      }
    }
    return answers;
  }

  /** Whether some of these brokers have all their {@link #witnesses} among themselves. */
  private static boolean confirmEachOther(Map<Integer, List<Integer>> witnessIds) {
    Map<Integer, List<Integer>> left = new HashMap<>(witnessIds);
    return left.values().removeIf(ids -> !witnessIds.keySet().containsAll(ids))
        ? confirmEachOther(left)
        : !left.isEmpty();
  }

  /**
   * The living replicas in this view of the partitions with these numbers. Any replica of a topic
   * may know a partition that the view lacks, and any broker a topic.
   */
  private static List<Node> witnesses(MetadataResponse answer, Map<String, Set<Integer>> numbers) {
    Set<Integer> replicas = new HashSet<>();
    for (MetadataResponse.TopicMetadata topic : answer.topicMetadata()) {
      List<MetadataResponse.PartitionMetadata> partitions = topic.partitionMetadata();
      if (partitions.isEmpty()) {
        return List.copyOf(answer.brokers());
      }
      Set<Integer> meant = numbers.getOrDefault(topic.topic(), Set.of());
      var known = partitions.stream().filter(one -> meant.contains(one.partition())).toList();
      (meant.isEmpty() || known.size() < meant.size() ? partitions : known)
          .forEach(partition -> replicas.addAll(partition.replicaIds));
    }
    return answer.brokers().stream().filter(broker -> replicas.contains(broker.id())).toList();
  }

  private static MetadataRequest.Builder about(List<String> topics) {
    return new MetadataRequest.Builder(topics, false);
  }
}
