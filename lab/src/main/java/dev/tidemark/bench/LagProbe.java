package dev.tidemark.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.Percentiles;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Stock {@code read_committed} consumers that time each change from its commit in the source to its
 * arrival. Every change committed while the probe is open counts, however late it comes.
 */
public final class LagProbe implements AutoCloseable {
  private static final byte[] COMMIT_TIME = ",\"ts\":".getBytes(UTF_8);

  /** The field follows the rows, among others that take less room than this. */
  private static final int TAIL_BYTES = 96;

  private final Histogram lagMicros = new ConcurrentHistogram(3);
  private final List<CompletableFuture<Void>> consumers = new ArrayList<>();
  private volatile long fromMicros = Long.MAX_VALUE;
  private volatile long toMicros = Long.MAX_VALUE;
  private volatile boolean finishing;
  private volatile boolean closed;

  /** Starts at the ends of the partitions of these tables. */
  LagProbe(Pipeline pipeline, List<Placement> tables, int mostConsumers) {
    Set<TopicPartition> distinct = new LinkedHashSet<>();
    for (Placement table : tables) {
      for (int lane = 0; lane < table.lanes(); lane++) {
        distinct.add(new TopicPartition(table.topic(), table.partition(lane)));
      }
    }
    List<TopicPartition> all = List.copyOf(distinct);
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("isolation.level", "read_committed");
    properties.put("max.poll.records", 10_000);
    int count = Math.min(mostConsumers, all.size());
    for (int index = 0; index < count; index++) {
      List<TopicPartition> own =
          all.subList(all.size() * index / count, all.size() * (index + 1) / count);
      var consumer =
          new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      consumer.assign(own);
      consumer.endOffsets(own).forEach(consumer::seek);
      consumers.add(
          CompletableFuture.runAsync(() -> consume(consumer), Thread.ofPlatform().daemon()::start));
    }
  }

  void begin() {
    fromMicros = nowMicros();
  }

  void end() {
    toMicros = nowMicros();
  }

  /** Reads what is left. The output must have passed the {@link #end}. */
  Percentiles finish() {
    finishing = true;
    consumers.forEach(CompletableFuture::join);
    return Percentiles.of(lagMicros);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void consume(KafkaConsumer<byte[], byte[]> consumer) {
    try (consumer) {
      while (!finishing && !closed) {
        poll(consumer);
      }
      Map<TopicPartition, Long> ends =
          new HashMap<>(closed ? Map.of() : consumer.endOffsets(consumer.assignment()));
      while (!ends.isEmpty() && !closed) {
        poll(consumer);
        ends.entrySet().removeIf(end -> consumer.position(end.getKey()) >= end.getValue());
      }
    }
  }

  private void poll(KafkaConsumer<byte[], byte[]> consumer) {
    var records = consumer.poll(Duration.ofMillis(50));
    long arrivalMicros = nowMicros();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long commitMicros = commitMicros(record.value());
      if (commitMicros >= fromMicros && commitMicros <= toMicros) {
        lagMicros.recordValue(Math.max(0, arrivalMicros - commitMicros));
      }
    }
  }

  /** Zero for a record that is no change in the source. No table of the load has such a column. */
  public static long commitMicros(byte[] json) {
    for (int end = json.length;
        end >= Math.max(COMMIT_TIME.length, json.length - TAIL_BYTES);
        end--) {
      if (json[end - 1] == ':'
          && Arrays.equals(
              json, end - COMMIT_TIME.length, end, COMMIT_TIME, 0, COMMIT_TIME.length)) {
        long micros = 0;
        for (int index = end; Character.isDigit(json[index]); index++) {
          micros = micros * 10 + json[index] - '0';
        }
        return micros;
      }
    }
    return 0;
  }

  private static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
