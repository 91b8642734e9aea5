package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.merge.delivery.Offsets;
import org.apache.kafka.common.TopicPartition;

/** Counts {@link Offsets.Next#elections} for one shard's partitions. */
public record Elections(BrokerClient brokerClient, TopicPartition checkpoints) {
  /** As last heard of. Leaders' epochs never fall, so their sum stays only if both do. */
  public long of(TopicPartition partition) {
    return brokerClient
        .leaderEpoch(partition)
        .flatMap(own -> brokerClient.leaderEpoch(checkpoints).map(other -> 1L + own + other))
        .orElse(0L);
  }
}
