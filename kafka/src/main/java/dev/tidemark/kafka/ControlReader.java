package dev.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.DamagedDataException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the tails of control partitions, for one thread. */
final class ControlReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlReader.class);

  private final Set<TopicPartition> followed = new HashSet<>();
  private final KafkaConsumer<byte[], byte[]> consumer;

  ControlReader(Pipeline pipeline) {
    Map<String, Object> settings = connectionSettings(pipeline);
    settings.put("enable.auto.commit", false);
    settings.put("allow.auto.create.topics", false);
    settings.put("auto.offset.reset", "latest");
    settings.put("isolation.level", "read_uncommitted");
    settings.put("fetch.min.bytes", 1);
    settings.put("fetch.max.wait.ms", 300);
    // After a break, old cluster states must arrive together with the ones that overrule them.
    settings.put("max.poll.records", 100_000);
    settings.remove("group.id");
    consumer = pipeline.clients().consumer(settings);
  }

  /** Control clients give up on a broker, and find it again, much sooner than by default. */
  static Map<String, Object> connectionSettings(Pipeline pipeline) {
    Map<String, Object> settings = pipeline.clientProperties();
    settings.put("request.timeout.ms", 3000);
    settings.put("socket.connection.setup.timeout.ms", 2000);
    settings.put("socket.connection.setup.timeout.max.ms", 3000);
    // A client asks for metadata over a connection that it is already opening. So it must be due
    // to ask before it may call a silent broker again, or it would never hear of the new leader.
    settings.put("retry.backoff.ms", 100);
    settings.put("retry.backoff.max.ms", 100);
    settings.put("reconnect.backoff.ms", 250);
    settings.put("reconnect.backoff.max.ms", 500);
    settings.put("enable.metrics.push", false);
    settings.put("metric.reporters", "");
    return settings;
  }

  /** Starts at the partition's end, or stops. Does not wait. */
  void follow(TopicPartition partition, boolean on) {
    if (on ? followed.add(partition) : followed.remove(partition)) {
      consumer.assign(followed);
    }
  }

  /**
   * Starts up to {@code records} before the end, but not below {@code lowest}, and returns the end.
   *
   * @throws KafkaException if the offsets are not known in time; it then starts at the end
   */
  long followFromBehind(TopicPartition partition, int records, long lowest, Duration timeout) {
    follow(partition, true);
    List<TopicPartition> one = List.of(partition);
    long first = requireNonNull(consumer.beginningOffsets(one, timeout).get(partition));
    long end = requireNonNull(consumer.endOffsets(one, timeout).get(partition));
    consumer.seek(partition, Math.clamp(Math.max(lowest, end - records), first, end));
    return end;
  }

  Map<TopicPartition, Long> ends(Duration timeout) {
    return consumer.endOffsets(followed, timeout);
  }

  long position(TopicPartition partition, Duration timeout) {
    return consumer.position(partition, timeout);
  }

  boolean exists(String topic, Duration timeout) {
    return !consumer.partitionsFor(topic, timeout).isEmpty();
  }

  /** A record that cannot be read is skipped, as any control message may be lost. */
  void poll(long waitMillis, Consumer<ConsumerRecord<byte[], byte[]>> sink) {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(Duration.ofMillis(waitMillis));
    } catch (WakeupException e) {
      return;
    }
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        sink.accept(record);
      } catch (DamagedDataException e) {
        LOG.warn("skipped offset {} of {}: {}", record.offset(), record.topic(), e.getMessage());
      }
    }
  }

  /** Ends a poll's wait, from any thread. */
  void wake() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
