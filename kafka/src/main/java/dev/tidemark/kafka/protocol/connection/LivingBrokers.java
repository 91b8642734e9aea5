package dev.tidemark.kafka.protocol.connection;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.utils.Utils;

/**
 * The brokers that Kafka has not given up.
 *
 * <p>One that is cut off from the others, but not from its clients, goes on claiming what it led.
 * It acknowledges writes that need no replica and never shows them, and it answers every request
 * for metadata. A stock client sees no error, and so stays with it for as long as the cut lasts.
 */
public record LivingBrokers(Collection<Node> brokers) {
  /** Whether the consumer takes another broker for the leader of one of these. Does not wait. */
  public boolean leaveOut(KafkaConsumer<?, ?> consumer, Collection<TopicPartition> partitions) {
    try {
      return partitions.stream()
          .map(TopicPartition::topic)
          .distinct()
          .flatMap(topic -> consumer.partitionsFor(topic, Duration.ZERO).stream())
          .filter(this::lackLeader)
          .anyMatch(
              known -> partitions.contains(new TopicPartition(known.topic(), known.partition())));
    } catch (TimeoutException | WakeupException e) {
      return false;
    }
  }

  public boolean lackLeader(PartitionInfo partition) {
    Node leader = partition.leader();
    return leader != null
        && !leader.isEmpty()
        && brokers.stream().noneMatch(broker -> broker.id() == leader.id());
  }

  /** Makes a client with these settings begin at a living broker. */
  public Map<String, Object> asBootstrap(Map<String, Object> settings) {
    settings.put("bootstrap.servers", addresses().collect(joining(",")));
    return settings;
  }

  /** Their addresses, together with these. */
  String besides(String bootstrap) {
    return Stream.concat(addresses(), Stream.of(bootstrap.split(",", -1)))
        .map(String::strip)
        .filter(address -> !address.isEmpty())
        .distinct()
        .collect(joining(","));
  }

  private Stream<String> addresses() {
    return brokers.stream().map(broker -> Utils.formatAddress(broker.host(), broker.port()));
  }
}
