package dev.tidemark.kafka;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.row.Image;
import dev.tidemark.staging.Runs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Keeps scans' runs in the topic {@code _runs}, one block per record. */
public final class KafkaRuns implements Runs, AutoCloseable {
  private static final int PARTITIONS_PER_SHARD = 4;
  private static final int MAX_RECORD_BYTES = Image.MAX_BYTES + (20 << 20);
  private static final Duration POLL = Duration.ofSeconds(10);

  private final Pipeline pipeline;
  private final Deque<KafkaConsumer<byte[], byte[]>> idle = new ConcurrentLinkedDeque<>();
  private @Nullable String topic;
  private @Nullable KafkaProducer<byte[], byte[]> producer;

  public KafkaRuns(Pipeline pipeline) {
    this.pipeline = pipeline;
  }

  @Override
  public List<Address> put(int shard, int spread, List<byte[]> blocks) {
    int partition = shard * PARTITIONS_PER_SHARD + spread % PARTITIONS_PER_SHARD;
    List<Future<RecordMetadata>> sent = new ArrayList<>();
    for (byte[] block : blocks) {
      sent.add(producer().send(new ProducerRecord<>(topic(), partition, null, block)));
    }
    List<Address> addresses = new ArrayList<>();
    for (int index = 0; index < sent.size(); index++) {
      addresses.add(
          new Address(partition, await(sent.get(index)).offset(), hash(blocks.get(index))));
    }
    return addresses;
  }

  @Override
  public Optional<byte[]> get(Address address) {
    TopicPartition partition = new TopicPartition(topic(), address.partition());
    KafkaConsumer<byte[], byte[]> consumer =
        Optional.ofNullable(idle.poll()).orElseGet(this::newConsumer);
    try {
      consumer.assign(List.of(partition));
      consumer.seek(partition, address.offset());
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
        return Optional.ofNullable(record.value()).filter(block -> hash(block) == address.hash());
      }
      if (consumer.currentLag(partition).orElse(1) == 0) {
        return Optional.empty();
      }
      throw new PipelineException("Kafka gave nothing of " + partition + " in time");
    } catch (OffsetOutOfRangeException e) {
      return Optional.empty();
    } finally {
      idle.push(consumer);
    }
  }

  @Override
  public CompletableFuture<Void> clear(int shard) {
    return CompletableFuture.runAsync(
        () -> {
          Map<TopicPartition, RecordsToDelete> ends = new HashMap<>();
          for (int index = 0; index < PARTITIONS_PER_SHARD; index++) {
            int partition = shard * PARTITIONS_PER_SHARD + index;
            ends.put(new TopicPartition(topic(), partition), RecordsToDelete.beforeOffset(-1));
          }
          try (Admin admin = Admin.create(pipeline.clientProperties())) {
            await(admin.deleteRecords(ends).all());
          }
        },
        Thread::startVirtualThread);
  }

  @Override
  public synchronized void close() {
    Optional.ofNullable(producer).ifPresent(open -> open.close(Duration.ZERO));
    idle.forEach(KafkaConsumer::close);
  }

  private synchronized String topic() {
    if (topic == null) {
      Map<String, String> settings =
          Map.of("max.message.bytes", "" + MAX_RECORD_BYTES, "retention.ms", "-1");
      topic = pipeline.createInternal("runs", pipeline.shards() * PARTITIONS_PER_SHARD, settings);
    }
    return topic;
  }

  private synchronized KafkaProducer<byte[], byte[]> producer() {
    if (producer == null) {
      Map<String, Object> properties = pipeline.clientProperties();
      properties.putAll(
          Map.of(
              "acks",
              "all",
              "linger.ms",
              0,
              "compression.type",
              "lz4",
              "max.request.size",
              MAX_RECORD_BYTES,
              "buffer.memory",
              (long) MAX_RECORD_BYTES));
      producer =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }
    return producer;
  }

  private KafkaConsumer<byte[], byte[]> newConsumer() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.putAll(
        Map.of(
            "auto.offset.reset", "none",
            "allow.auto.create.topics", false,
            "max.poll.records", 1,
            "max.partition.fetch.bytes", 1,
            "fetch.max.wait.ms", 1));
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private static long hash(byte[] block) {
    return Hashing.xxh3_64().hashBytesToLong(block);
  }

  private static <T> T await(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new PipelineException("Kafka did not take a scan's run: " + e.getMessage(), e);
    }
  }
}
