package dev.tidemark.kafka;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/**
 * The brokers that Kafka has not given up.
 *
 * <p>One that is cut off from the others, but not from its clients, goes on claiming what it led.
 * It acknowledges writes that need no replica and never shows them, and it answers every request
 * for metadata. A stock client sees no error, and so stays with it for as long as the cut lasts.
 */
record LivingBrokers(Collection<Node> brokers) {
  boolean lackLeader(PartitionInfo partition) {
    Node leader = partition.leader();
    return leader != null
        && !leader.isEmpty()
        && brokers.stream().noneMatch(broker -> broker.id() == leader.id());
  }

  /** Makes a client with these settings begin at a living broker. */
  Map<String, Object> asBootstrap(Map<String, Object> settings) {
    settings.put(
        "bootstrap.servers",
        brokers.stream().map(broker -> broker.host() + ":" + broker.port()).collect(joining(",")));
    return settings;
  }
}
