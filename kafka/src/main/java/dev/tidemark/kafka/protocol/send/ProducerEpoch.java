package dev.tidemark.kafka.protocol.send;

import dev.tidemark.merge.delivery.Manifest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;

/**
 * What a {@link ProducerFencer} grants: the sole right to write under a transactional id.
 *
 * @param sequences the next batches' places in their partitions, by which a broker knows a resend.
 *     One thread at a time writes to each partition.
 */
record ProducerEpoch(
    String id,
    TransactionCoordinator coordinator,
    long producerId,
    short producerEpoch,
    Map<TopicPartition, Integer> sequences) {
  /** The next, for the same owner. Throws if a successor has fenced this one. */
  ProducerEpoch renewed(int timeoutMillis) {
    var next = coordinator.raise(new Manifest.Producer(producerId, producerEpoch), timeoutMillis);
    return new ProducerEpoch(
        id, coordinator, next.id(), (short) next.epoch(), new ConcurrentHashMap<>());
  }

  /** Whether it is still the coordinator's latest. */
  boolean isIn(TransactionState state) {
    return state.producerId() == producerId && state.producerEpoch() == producerEpoch;
  }
}
