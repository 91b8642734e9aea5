package dev.tidemark.kafka.upgrade;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.send.ProducerFencer;
import dev.tidemark.kafka.protocol.send.TransactionalIds;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One transaction under a shard's id. It is aborted unless it has been committed. */
final class UpgradeWriter implements AutoCloseable {
  /** As large as the topics take. */
  private static final int RECORD_BYTES = 96 << 20;

  private final KafkaProducer<byte[], byte[]> producer;

  UpgradeWriter(Clients clients, String transactionalId) {
    Map<String, Object> properties = clients.settings().plain();
    properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, RECORD_BYTES);
    properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, (long) RECORD_BYTES);
    properties.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "zstd");
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    try {
      producer.initTransactions();
      producer.beginTransaction();
    } catch (KafkaException e) {
      close();
      throw PipelineException.of("fence " + transactionalId, e);
    }
  }

  /** Ends what is open under any id of a shard's owners, and returns the one to write under. */
  static String fence(Clients clients, String firstId) {
    int timeoutMillis = clients.settings().transactionTimeoutMillis();
    var past = new ProducerFencer.Past(Set::of, () -> {});
    return clients
        .brokerClients()
        .use(client -> new TransactionalIds(client, firstId, timeoutMillis, past).mainId());
  }

  /** A failure shows at the commit. */
  void write(ProducerRecord<byte[], byte[]> record) {
    var _ = producer.send(record);
  }

  void flush() {
    producer.flush();
  }

  void commit() {
    try {
      producer.commitTransaction();
    } catch (KafkaException e) {
      throw PipelineException.of("store the upgraded state", e);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
