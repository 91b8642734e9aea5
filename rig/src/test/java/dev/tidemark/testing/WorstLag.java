package dev.tidemark.testing;

import dev.tidemark.bench.LagProbe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The longest that a change took from its commit to a consumer, in each shard. */
final class WorstLag implements AutoCloseable {
  private final long caughtUpMillis;
  private final Map<TopicPartition, Integer> shards = new HashMap<>();
  private final AtomicLongArray worstMillis;
  private final AtomicLongArray committedMillis;
  private volatile boolean closed;

  WorstLag(Pipeline pipeline, List<Placement> tables, long caughtUpMillis) {
    this.caughtUpMillis = caughtUpMillis;
    worstMillis = new AtomicLongArray(pipeline.shards());
    committedMillis = new AtomicLongArray(pipeline.shards());
    for (Placement table : tables) {
      shards.put(new TopicPartition(table.topic(), table.partition(0)), table.shards().getFirst());
    }
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("isolation.level", "read_committed");
    properties.put("max.poll.records", 10_000);
    // By default the consumer itself would wait 30 s for a broker that has fallen silent.
    properties.put("request.timeout.ms", 1500);
    properties.put("socket.connection.setup.timeout.ms", 1000);
    properties.put("socket.connection.setup.timeout.max.ms", 1000);
    Thread.ofPlatform().daemon().start(() -> consume(properties));
  }

  /** By shard, in milliseconds, since the last call. */
  List<Long> take() {
    return IntStream.range(0, worstMillis.length())
        .mapToObj(index -> worstMillis.getAndSet(index, 0))
        .toList();
  }

  boolean isCaughtUp() {
    long nowMillis = System.currentTimeMillis();
    return IntStream.range(0, committedMillis.length())
        .allMatch(index -> nowMillis - committedMillis.get(index) < caughtUpMillis);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void consume(Map<String, Object> properties) {
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(shards.keySet());
      while (!closed) {
        var records = consumer.poll(Duration.ofMillis(50));
        long arrivalMillis = System.currentTimeMillis();
        for (TopicPartition partition : records.partitions()) {
          int shard = shards.get(partition);
          for (var record : records.records(partition)) {
            long millis = LagProbe.commitMicros(record.value()) / 1000;
            if (millis > 0) {
              committedMillis.set(shard, millis);
              worstMillis.accumulateAndGet(shard, arrivalMillis - millis, Math::max);
            }
          }
        }
      }
    }
  }
}
