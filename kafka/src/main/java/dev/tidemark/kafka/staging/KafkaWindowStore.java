package dev.tidemark.kafka.staging;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.window.WindowStore;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's partition of the topic {@code _windows}, with one block in each batch. */
public class KafkaWindowStore implements WindowStore {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaWindowStore.class);

  private final Clients clients;
  private final Topics topics;
  private final TopicPartition partition;

  public KafkaWindowStore(int shard, Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
    partition = topics.names().partition(Topic.WINDOWS, shard);
  }

  @Override
  public OptionalLong append(byte[] block) {
    EncodedBatch batch = EncodedBatch.of(Slice.of(block));
    try {
      return OptionalLong.of(clients.brokerClients().append(partition, batch, topics::createFixed));
    } catch (PipelineException e) {
      LOG.warn("A takeover of shard {} would be slow: {}", partition.partition(), e.getMessage());
      return OptionalLong.empty();
    }
  }

  @Override
  public Optional<byte[]> get(long offset) {
    return KafkaRuns.block(clients, partition, offset, topics::createFixed).map(Slice::toArray);
  }

  @Override
  public void trim(long offset) {
    topics.trim(Map.of(partition, offset));
  }
}
