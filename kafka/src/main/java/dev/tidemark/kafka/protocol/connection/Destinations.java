package dev.tidemark.kafka.protocol.connection;

import static java.util.stream.Collectors.toSet;

import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Offsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** The partitions of output, by the names that the merge has for them. */
public final class Destinations {
  private Destinations() {}

  public static Destination of(TopicPartition partition) {
    return new Destination(partition.topic(), partition.partition());
  }

  public static TopicPartition partition(Destination destination) {
    return new TopicPartition(destination.topic(), destination.partition());
  }

  public static Set<TopicPartition> partitions(Set<Destination> destinations) {
    return destinations.stream().map(Destinations::partition).collect(toSet());
  }

  /**
   * As their true leaders say. Leaves out those that are missing, denied or {@link UnmadePartitions
   * unmade}.
   */
  public static Map<Destination, Offsets.Next> ends(
      BrokerClient brokerClient, Set<Destination> destinations) {
    Set<TopicPartition> left = brokerClient.existing(partitions(destinations));
    Map<TopicPartition, Long> found =
        new HashMap<>(OffsetLookup.END.ask(brokerClient, left).offsets());
    left.removeAll(found.keySet());
    left.removeAll(UnmadePartitions.among(brokerClient, left));
    found.putAll(new Fetches(brokerClient, () -> {}).ends(left));
    Map<Destination, Offsets.Next> ends = new HashMap<>();
    found.forEach(
        (at, end) -> ends.put(of(at), new Offsets.Next(brokerClient.topicId(at.topic()), end)));
    return ends;
  }

  /** As {@link #ends}, for their oldest offsets. */
  public static Map<Destination, Long> starts(
      BrokerClient brokerClient, Set<Destination> destinations) {
    Map<Destination, Long> starts = new HashMap<>();
    new Fetches(brokerClient, () -> {})
        .starts(brokerClient.existing(partitions(destinations)))
        .forEach((at, start) -> starts.put(of(at), start));
    return starts;
  }
}
