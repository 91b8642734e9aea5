package dev.tidemark.kafka.protocol.connection;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Once fewer replicas are in sync than a write takes, Kafka 4 keeps those that left last eligible
 * to lead, also while they are dead.
 */
final class EligibleReplicas {
  private EligibleReplicas() {}

  /** Whether no replica that is dead in this broker's view can have come back as a leader. */
  static boolean areAlive(BrokerClient brokerClient, Node broker, MetadataResponse view) {
    Set<Integer> living = view.brokersById().keySet();
    List<TopicRequest> topics =
        view.topicMetadata().stream()
            .filter(topic ->
                topic.partitionMetadata().stream()
                    .anyMatch(one -> !living.containsAll(one.replicaIds)))
            .map(topic -> new TopicRequest().setName(topic.topic()))
            .toList();
    try {
      return topics.isEmpty() || areAmong(living, brokerClient, broker, topics);
    } catch (UnsupportedVersionException beforeKafka4) {
      return true;
    }
  }

  private static boolean areAmong(
      Set<Integer> living, BrokerClient brokerClient, Node broker, List<TopicRequest> topics) {
    var request = new DescribeTopicPartitionsRequestData().setTopics(topics);
    while (brokerClient.call(broker, new DescribeTopicPartitionsRequest.Builder(request))
        instanceof DescribeTopicPartitionsResponse page) {
      if (!page.data().topics().stream()
          .flatMap(topic -> topic.partitions().stream())
          .filter(one -> one.leaderId() >= 0) // Nothing is read from a partition with no leader.
          .allMatch(one ->
              living.containsAll(one.isrNodes())
                  && (one.eligibleLeaderReplicas() == null
                      || living.containsAll(one.eligibleLeaderReplicas())))) {
        return false;
      }
      var next = page.data().nextCursor();
      if (next == null) {
        return true;
      }
      request.setCursor(
          new Cursor().setTopicName(next.topicName()).setPartitionIndex(next.partitionIndex()));
    }
    return false;
  }
}
