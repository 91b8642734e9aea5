package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Retries;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;

/**
 * Finds the partitions in which a transaction is open, and ends it there directly.
 *
 * <p>Kafka 4.4 skips the commit or abort marker of a partition that has no leader just then, as
 * happens while a lone broker starts. The records then hang: they hide all later ones from
 * consumers, and would share the fate of the next transaction in that partition.
 */
final class TransactionMarkers {
  /** Records of this producer from {@code startOffset} on have no marker. */
  record Open(
      TopicPartition partition,
      long producerId,
      int producerEpoch,
      int coordinatorEpoch,
      long startOffset) {}

  private final BrokerClient brokerClient;

  TransactionMarkers(BrokerClient brokerClient) {
    this.brokerClient = brokerClient;
  }

  /** Waits for partitions that have no leader, and passes over those that are missing or denied. */
  Set<Open> missing(Collection<TopicPartition> partitions, long producerId) {
    Set<Open> open = new HashSet<>();
    Set<TopicPartition> left = new HashSet<>(partitions);
    Retries retries = brokerClient.retries("look for open transactions");
    while (!left.isEmpty()) {
      Errors error = Errors.NETWORK_EXCEPTION;
      Map<TopicPartition, Node> leaders = brokerClient.leaders(left);
      for (TopicPartition partition : List.copyOf(left)) {
        if (!leaders.containsKey(partition)) {
          error = brokerClient.absence(partition);
          if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION
              || error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            left.remove(partition);
            error = Errors.NETWORK_EXCEPTION;
          }
        }
      }
      for (AbstractResponse answer : brokerClient.call(requests(leaders)).values()) {
        for (var topic : ((DescribeProducersResponse) answer).data().topics()) {
          for (var result : topic.partitions()) {
            TopicPartition partition = new TopicPartition(topic.name(), result.partitionIndex());
            if (result.errorCode() != Errors.NONE.code()
                && result.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
              error = Errors.forCode(result.errorCode());
              continue;
            }
            left.remove(partition);
            for (var state : result.activeProducers()) {
              if (state.producerId() == producerId && state.currentTxnStartOffset() >= 0) {
                open.add(
                    new Open(
                        partition,
                        producerId,
                        state.producerEpoch(),
                        state.coordinatorEpoch(),
                        state.currentTxnStartOffset()));
              }
            }
          }
        }
      }
      if (!left.isEmpty()) {
        retries.failed(error);
      }
    }
    return open;
  }

  /**
   * Only for an producer epoch that writes no more, as a late copy would end its next transaction.
   */
  void write(Open open, boolean commit) {
    TopicPartition partition = open.partition();
    var topic =
        new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.partition()));
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(open.producerId())
            .setProducerEpoch((short) open.producerEpoch())
            .setCoordinatorEpoch(open.coordinatorEpoch())
            .setTransactionResult(commit)
            .setTopics(List.of(topic));
    var request =
        new WriteTxnMarkersRequest.Builder(
            new WriteTxnMarkersRequestData().setMarkers(List.of(marker)));
    Retries retries =
        brokerClient.retries("end the transaction that Kafka left open in " + partition);
    while (true) {
      Errors error =
          Retries.cause(
              brokerClient.call(brokerClient.leaders(List.of(partition)).get(partition), request));
      if (error == Errors.NONE) {
        return;
      }
      retries.failed(error);
    }
  }

  private static Map<Node, AbstractRequest.Builder<?>> requests(Map<TopicPartition, Node> leaders) {
    Map<Node, DescribeProducersRequestData> questions = new HashMap<>();
    leaders.forEach((partition, leader) ->
        questions
            .computeIfAbsent(leader, _ -> new DescribeProducersRequestData())
            .topics()
            .add(
                new DescribeProducersRequestData.TopicRequest()
                    .setName(partition.topic())
                    .setPartitionIndexes(List.of(partition.partition()))));
    Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
    questions.forEach(
        (leader, data) -> requests.put(leader, new DescribeProducersRequest.Builder(data)));
    return requests;
  }
}
