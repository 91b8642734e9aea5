package dev.tidemark.kafka.protocol.connection;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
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
    Retries retries = brokerClient.retries("look up " + topic);
    while (true) {
      if (brokerClient.call(brokerClient.anyBroker(), about(List.of(topic)))
          instanceof MetadataResponse answer) {
        return answer.topicMetadata().iterator().next();
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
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
        .filter(answers.getLast().brokers()::contains)
        .toList();
  }

  /** Two brokers', or the only one's. A broker that is cut off with this node is not enough. */
  static List<MetadataResponse> ofTwo(BrokerClient brokerClient, List<String> topics) {
    Retries retries = brokerClient.retries("ask two brokers about " + topics.getFirst());
    while (true) {
      Node first = brokerClient.anyBroker();
      // An address to bootstrap from has no id, and may stand for any broker.
      if (first != null
          && first.id() >= 0
          && brokerClient.call(first, about(topics)) instanceof MetadataResponse one) {
        List<Node> others = one.brokers().stream().filter(it -> it.id() != first.id()).toList();
        if (others.isEmpty()) {
          return List.of(one);
        }
        for (Node second : others) {
          if (brokerClient.call(second, about(topics)) instanceof MetadataResponse two) {
            return List.of(one, two);
          }
        }
      }
      retries.failed(Errors.NETWORK_EXCEPTION);
    }
  }

  private static MetadataRequest.Builder about(List<String> topics) {
    return new MetadataRequest.Builder(topics, false);
  }
}
