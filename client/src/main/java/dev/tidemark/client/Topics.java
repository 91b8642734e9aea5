package dev.tidemark.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** What a subscription needs of Kafka. Only committed records are read. */
interface Topics extends AutoCloseable {
  /**
   * {@code id} differs for a pipeline that was destroyed and made again, and {@code progressId}
   * once that topic alone was.
   */
  record Identity(String id, int shards, String progressId) {}

  interface Receiver {
    void records(
        TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset);

    /** The next offset is gone. Reading goes on at the partition's start. */
    void trimmed(TopicPartition partition, long startOffset);
  }

  Identity identity();

  /** Adds partitions to those being read. */
  void read(Map<TopicPartition, Long> offsets);

  /**
   * The offsets after the last records, those of open transactions included. A topic that is gone
   * has none. A broker that has yet to learn that it was deposed gives one that is too low.
   */
  Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions);

  /** As {@link #ends}, but it takes seconds, so as not to go by a deposed broker. */
  Map<TopicPartition, Long> confirmedEnds(Collection<TopicPartition> partitions);

  /**
   * Whether no partition's last record below these offsets is aborted, or in an open transaction.
   */
  boolean endCommitted(Map<TopicPartition, Long> ends);

  void poll(Duration timeout, Set<TopicPartition> paused, Receiver receiver);

  @Override
  void close();
}
