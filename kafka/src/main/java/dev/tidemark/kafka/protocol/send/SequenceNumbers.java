package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Gives one producer epoch's batches their places in their partitions, by which a broker knows a
 * resend. One thread at a time writes to each partition.
 */
final class SequenceNumbers {
  private final ProducerEpoch producer;
  private final Map<TopicPartition, Integer> sequences = new ConcurrentHashMap<>();

  SequenceNumbers(ProducerEpoch producer) {
    this.producer = producer;
  }

  MemoryRecords number(TopicPartition partition, EncodedBatch batch) {
    int sequence = sequences.getOrDefault(partition, 0);
    sequences.put(partition, DefaultRecordBatch.incrementSequence(sequence, batch.records()));
    return batch.seal(producer.producerId(), producer.producerEpoch(), sequence);
  }

  /** This batch and all after it were certainly not stored, so their numbers are used again. */
  void takeBack(TopicPartition partition, MemoryRecords first) {
    sequences.put(partition, first.firstBatch().baseSequence());
  }
}
