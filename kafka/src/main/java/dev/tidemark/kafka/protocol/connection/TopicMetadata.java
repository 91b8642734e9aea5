package dev.tidemark.kafka.protocol.connection;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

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

  /** Those of these topics that neither of two brokers knows. */
  public static Set<String> missing(BrokerClient brokerClient, List<String> topics) {
    Set<String> missing = new HashSet<>(topics);
    if (!missing.isEmpty()) {
      for (MetadataResponse answer : ofTwo(brokerClient, topics)) {
        missing.retainAll(answer.topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
      }
    }
    return missing;
  }

  /** The brokers that two of them agree on. One that is cut off still lists itself. */
  public static List<Node> brokers(BrokerClient brokerClient, String anyTopic) {
    List<MetadataResponse> answers = ofTwo(brokerClient, List.of(anyTopic));
    return answers.getFirst().brokers().stream()
        .filter(broker -> answers.stream().allMatch(answer -> answer.brokers().contains(broker)))
        .toList();
  }

  /**
   * At least two brokers', or the only one's, as one that is cut off with this node is not enough.
   * They include all but one of each partition's replicas. A write takes two replicas, so one that
   * is asked knows the leader that took the last. They are also most of the brokers, as a few that
   * are cut off do not know that a partition has been moved off them.
   *
   * <p>Even most brokers can be cut off, and only a write shows that: theirs wait for the replica
   * that has replaced them. So the first to be asked is the one that has acknowledged the last.
   */
  static List<MetadataResponse> ofTwo(BrokerClient brokerClient, List<String> topics) {
    Retries retries = brokerClient.retries("ask two brokers about " + topics.getFirst());
    Node witness = brokerClient.witness();
    for (Node first = witness != null ? witness : brokerClient.anyBroker();
        ;
        first = brokerClient.anyBroker()) {
      // An address to bootstrap from has no id, and may stand for any broker.
      if (first != null && first.id() >= 0) {
        List<MetadataResponse> answers =
            askAround(first, broker -> (MetadataResponse) brokerClient.call(broker, about(topics)));
        if (!answers.isEmpty()) {
          return answers;
        }
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }

  /** Empty if too few answer. */
  static List<MetadataResponse> askAround(
      Node first, Function<Node, @Nullable MetadataResponse> ask) {
    MetadataResponse one = ask.apply(first);
    if (one == null) {
      return List.of();
    }
    List<MetadataResponse> answers = new ArrayList<>(List.of(one));
    List<Node> unheard = new ArrayList<>(one.brokers());
    unheard.removeIf(broker -> broker.id() == first.id());
    List<Node> untried = new ArrayList<>(unheard);
    for (List<Node> wanted = unheard; !wanted.isEmpty(); ) {
      Node next = untried.stream().filter(wanted::contains).findFirst().orElse(null);
      if (next == null) {
        return List.of();
      }
      untried.remove(next);
      MetadataResponse answer = ask.apply(next);
      if (answer != null) {
        answers.add(answer);
        unheard.remove(next);
        wanted = unheardReplicas(one, unheard);
        if (wanted.isEmpty() && answers.size() <= unheard.size()) {
          wanted = unheard;
        }
      }
    }
    return answers;
  }

  /** Of a partition that has two such, which could have taken a write together. */
  private static List<Node> unheardReplicas(MetadataResponse answer, List<Node> unheard) {
    return answer.topicMetadata().stream()
        .flatMap(topic -> topic.partitionMetadata().stream())
        .map(partition ->
            unheard.stream().filter(one -> partition.replicaIds.contains(one.id())).toList())
        .filter(replicas -> replicas.size() > 1)
        .findFirst()
        .orElse(List.of());
  }

  private static MetadataRequest.Builder about(List<String> topics) {
    return new MetadataRequest.Builder(topics, false);
  }
}
