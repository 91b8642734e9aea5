package dev.tidemark.kafka.common;

import java.util.List;

/**
 * What a Kafka has to carry a copy with.
 *
 * @param advice broker settings that would speed its replication up, as {@code name=value}
 */
public record BrokerCapacity(int brokers, int replicas, List<String> advice) {
  public static final BrokerCapacity EMBEDDED = new BrokerCapacity(1, 1, List.of());
}
