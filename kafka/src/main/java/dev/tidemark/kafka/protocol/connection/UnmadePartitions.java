package dev.tidemark.kafka.protocol.connection;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds the partitions that Kafka has placed, and whose leaders have yet to make their logs. While
 * thousands of topics are made, that can take many seconds. Nobody has written to such a partition,
 * so it is as good as missing, and need not be waited for.
 *
 * <p>A leader that once had the log denies it only after it has been replaced or has restarted, and
 * either raises the leader epoch. So the proof is a denial by the leader of epoch zero, when that
 * is still the epoch afterwards.
 */
public final class UnmadePartitions {
  private UnmadePartitions() {}

  /** None before Kafka 4.0, where a restart can leave the leader epoch as it was. */
  public static Set<TopicPartition> among(
      BrokerClient brokerClient, Collection<TopicPartition> partitions) {
    if (!brokerClient.hasReliableLeaderEpochs()) {
      return Set.of();
    }
    Set<TopicPartition> denied =
        OffsetLookup.START.unknownTo(brokerClient, firstLeaders(brokerClient, partitions));
    return firstLeaders(brokerClient, denied).keySet();
  }

  /** The leaders of those that have never had another, by the word of all their replicas. */
  private static Map<TopicPartition, Node> firstLeaders(
      BrokerClient brokerClient, Collection<TopicPartition> partitions) {
    Map<TopicPartition, Node> leaders = new HashMap<>();
    Set<TopicPartition> ledAnew = new HashSet<>();
    for (MetadataResponse answer : brokerClient.askReplicas(partitions)) {
      for (var topic : answer.topicMetadata()) {
        for (var one : topic.partitionMetadata()) {
          one.leaderId
              .filter(_ -> one.leaderEpoch.equals(Optional.of(0)))
              .map(answer.brokersById()::get)
              .ifPresentOrElse(
                  leader -> leaders.put(one.topicPartition, leader),
                  () -> ledAnew.add(one.topicPartition));
        }
      }
    }
    leaders.keySet().retainAll(new HashSet<>(partitions));
    leaders.keySet().removeAll(ledAnew);
    return leaders;
  }
}
