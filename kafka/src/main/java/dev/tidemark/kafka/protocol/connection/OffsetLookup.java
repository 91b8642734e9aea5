package dev.tidemark.kafka.protocol.connection;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Asks partitions' leaders for an offset, once. A new leader has none until it is replicated. */
public enum OffsetLookup {
  START(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED),

  /** The end of what is replicated. */
  END(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED),

  /** Below this, every transaction has its marker, and that marker is replicated. */
  STABLE(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);

  /** {@code error} is why one of the partitions was left out, if any was. */
  public record Answer(Map<TopicPartition, Long> offsets, Errors error) {}

  private static final Set<Errors> UNKNOWN =
      Set.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.NOT_LEADER_OR_FOLLOWER);

  private final long timestamp;
  private final IsolationLevel isolation;

  OffsetLookup(long timestamp, IsolationLevel isolation) {
    this.timestamp = timestamp;
    this.isolation = isolation;
  }

  public Answer ask(BrokerClient brokerClient, Collection<TopicPartition> partitions) {
    Errors error = Errors.NETWORK_EXCEPTION;
    Map<TopicPartition, Node> leaders = brokerClient.leaders(partitions);
    for (TopicPartition partition : partitions) {
      if (!leaders.containsKey(partition)) {
        error = brokerClient.absence(partition);
      }
    }
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (var result : results(brokerClient, leaders).entrySet()) {
      if (result.getValue().errorCode() == Errors.NONE.code()) {
        offsets.put(result.getKey(), result.getValue().offset());
      } else {
        error = Errors.forCode(result.getValue().errorCode());
      }
    }
    return new Answer(offsets, error);
  }

  /**
   * Those of these partitions whose brokers say that they do not lead them, or do not know them.
   */
  Set<TopicPartition> unknownTo(BrokerClient brokerClient, Map<TopicPartition, Node> leaders) {
    var results = results(brokerClient, leaders);
    results.values().removeIf(result -> !UNKNOWN.contains(Errors.forCode(result.errorCode())));
    return results.keySet();
  }

  private Map<TopicPartition, ListOffsetsPartitionResponse> results(
      BrokerClient brokerClient, Map<TopicPartition, Node> leaders) {
    Map<TopicPartition, ListOffsetsPartitionResponse> results = new HashMap<>();
    for (AbstractResponse answer : brokerClient.callLeaders(leaders, this::request)) {
      for (var topic : ((ListOffsetsResponse) answer).topics()) {
        for (var result : topic.partitions()) {
          results.put(new TopicPartition(topic.name(), result.partitionIndex()), result);
        }
      }
    }
    return results;
  }

  private ListOffsetsRequest.Builder request(List<TopicPartition> partitions) {
    Map<TopicPartition, ListOffsetsPartition> wanted = new HashMap<>();
    for (TopicPartition at : partitions) {
      wanted.put(
          at, new ListOffsetsPartition().setPartitionIndex(at.partition()).setTimestamp(timestamp));
    }
    return ListOffsetsRequest.Builder.forConsumer(false, isolation)
        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(wanted));
  }
}
