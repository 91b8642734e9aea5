package dev.tidemark.kafka.protocol.send;

import java.util.Map;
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
  /** Whether it is still the coordinator's latest. */
  boolean isIn(TransactionState state) {
    return state.producerId() == producerId && state.producerEpoch() == producerEpoch;
  }
}
