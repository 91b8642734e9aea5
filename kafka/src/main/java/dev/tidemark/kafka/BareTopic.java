package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/**
 * A new topic that takes batches like a table's, but with no transactions and in no order, to
 * measure what Kafka can do. Safe to share between threads.
 */
public final class BareTopic implements AutoCloseable {
  private static final int BATCH_BYTES = 8 << 20;
  private static final Duration WAIT = Duration.ofMillis(100);

  private final Clients clients;
  private final String name;

  public BareTopic(KafkaOptions options, String name, int partitions, int replicas) {
    this.name = name;
    clients = new Clients(options);
    NewTopic topic =
        new NewTopic(name, partitions, (short) replicas)
            .configs(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(BATCH_BYTES)));
    Futures.await("make " + name, clients.admin().createTopics(List.of(topic)).all());
  }

  /** {@code records} writes at least one. Returns once all in-sync replicas have them. */
  public void write(int partition, Lane lane, Consumer<RecordSink> records) {
    BatchBuilder batch = new BatchBuilder(clients.settings().compression(), BATCH_BYTES);
    records.accept(batch.about(Headers.of(lane)));
    var _ =
        clients
            .brokerClients()
            .append(new TopicPartition(name, partition), batch.build(), () -> {});
  }

  public void read(int number, Consumer<Slice> values) {
    TopicPartition partition = new TopicPartition(name, number);
    long end = clients.brokerClients().fetch(fetches -> fetches.end(partition), () -> {});
    try (var consumer = clients.consumer(name, BATCH_BYTES, WAIT)) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      while (consumer.position(partition) < end) {
        consumer.poll(WAIT).forEach(record -> values.accept(Slice.of(record.value())));
      }
    }
  }

  @Override
  public void close() {
    clients.close();
  }
}
