package dev.tidemark.bench.trial;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Follows the progress topic as a stock consumer, and creates nothing. For one thread. */
final class ProgressWatch implements AutoCloseable {
  private static final Duration SAMPLE = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final String topic;
  private int shards;
  private final LatestProgress latest = new LatestProgress();

  /**
   * The committed output at one moment.
   *
   * @param lagMillis the age of the oldest commit that a shard may not have emitted yet
   */
  record Sample(long startedTables, long liveTables, long rows, long lagMillis) {}

  ProgressWatch(Config config) {
    Map<String, Object> properties = new HashMap<>(config.kafka().properties());
    properties.put("bootstrap.servers", config.kafka().bootstrap());
    properties.put("isolation.level", "read_committed");
    properties.put("auto.offset.reset", "earliest");
    properties.put("allow.auto.create.topics", false);
    consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    topic = config.name() + ".progress";
    shards = config.shards();
  }

  boolean exists() {
    return consumer.listTopics().containsKey(topic);
  }

  /** Reads for a tenth of a second. Throws if a table has failed. */
  Sample next() {
    shards = Math.max(shards, latest.shard(0).map(ShardProgress::shardCount).orElse(0));
    if (consumer.assignment().size() < shards) {
      consumer.assign(
          IntStream.range(0, shards).mapToObj(shard -> new TopicPartition(topic, shard)).toList());
    }
    long endNanos = System.nanoTime() + SAMPLE.toNanos();
    for (long left = SAMPLE.toNanos(); left > 0; left = endNanos - System.nanoTime()) {
      consumer
          .poll(Duration.ofNanos(left))
          .forEach(record -> latest.add(ProgressJson.decode(record.value())));
    }
    List<ShardProgress> reports =
        IntStream.range(0, shards).boxed().flatMap(shard -> latest.shard(shard).stream()).toList();
    long startedTables = 0;
    long liveTables = 0;
    long rows = 0;
    long lagMillis = 0;
    for (ShardProgress report : reports) {
      if (report.commitMicros() > 0) {
        lagMillis = Math.max(lagMillis, System.currentTimeMillis() - report.commitMicros() / 1000);
      }
      for (LaneProgress lane : report.lanes()) {
        if (lane.state() == TableState.FAILED) {
          throw new IllegalStateException(lane.placement().table() + " failed: " + lane.error());
        }
        rows += lane.digest().rows();
        startedTables += lane.lane() == 0 && lane.state() != TableState.PENDING ? 1 : 0;
        liveTables += lane.lane() == 0 && isLive(lane) ? 1 : 0;
      }
    }
    return new Sample(startedTables, liveTables, rows, lagMillis);
  }

  private boolean isLive(LaneProgress first) {
    return latest.lanes(first.placement()).stream()
            .filter(lane -> lane.state() == TableState.LIVE)
            .count()
        == first.placement().lanes();
  }

  @Override
  public void close() {
    consumer.close();
  }
}
