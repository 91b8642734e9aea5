package dev.tidemark.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes control messages, from any thread. It never waits and never retries, as a late message is
 * worth less than none.
 */
final class ControlWriter implements AutoCloseable {
  static final int LARGEST_MESSAGE_BYTES = 2 << 20;

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
  private static final Logger LOG = LoggerFactory.getLogger(ControlWriter.class);

  private final List<String> topics;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Metric throttleMillis;
  private final long madeNanos = System.nanoTime();

  ControlWriter(Pipeline pipeline, List<String> topics) {
    this.topics = topics;
    Map<String, Object> settings = ControlReader.connectionSettings(pipeline);
    settings.put("acks", "1");
    settings.put("enable.idempotence", false);
    settings.put("retries", 0);
    settings.put("linger.ms", 0);
    // A node that no longer hears Kafka then falls silent at once, and not five beats later.
    settings.put("max.in.flight.requests.per.connection", 1);
    settings.put("delivery.timeout.ms", 3000);
    settings.put("max.block.ms", 0);
    settings.put("compression.type", "none");
    settings.put("buffer.memory", 4 * LARGEST_MESSAGE_BYTES);
    settings.put("max.request.size", LARGEST_MESSAGE_BYTES);
    settings.put("metadata.max.idle.ms", Long.MAX_VALUE / 2);
    producer = pipeline.clients().producer(settings);
    throttleMillis =
        producer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
            .findFirst()
            .orElseThrow();
  }

  /** Sends never wait, so it must have learnt where the topics are. Asking sets that going. */
  boolean isReady() {
    return topics.stream().filter(topic -> partitions(topic).isEmpty()).toList().isEmpty();
  }

  boolean becomesReady(Duration patience) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!isReady() && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(10);
    }
    return isReady();
  }

  /** Whether a quota has lately held it back. */
  boolean isThrottled() {
    return isThrottledBeyond(Duration.ZERO);
  }

  /**
   * Whether it should give way to a new one. A broker tells a producer to be silent until the whole
   * excess is paid off, which can take hours, and does not tell it when the quota is raised.
   */
  boolean isSilenced() {
    return System.nanoTime() - madeNanos > LONGEST_SILENCE.toNanos()
        && isThrottledBeyond(LONGEST_SILENCE);
  }

  private boolean isThrottledBeyond(Duration limit) {
    return throttleMillis.metricValue() instanceof Double millis && millis > limit.toMillis();
  }

  void send(ProducerRecord<byte[], byte[]> record, Callback whenDone) {
    try {
      var _ = producer.send(record, whenDone);
    } catch (KafkaException | IllegalStateException e) {
      LOG.debug("a control message was lost: {}", e.getMessage());
    }
  }

  /** Waits until each message is written or lost, which takes a few seconds at most. */
  void flush() {
    producer.flush();
  }

  @Override
  public void close() {
    producer.close(Duration.ofMillis(300));
  }

  private List<PartitionInfo> partitions(String topic) {
    try {
      return producer.partitionsFor(topic);
    } catch (TimeoutException e) {
      return List.of();
    }
  }
}
