package dev.tidemark.acceptance.consumer;

import dev.tidemark.acceptance.process.Time;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** A stock consumer that reads topics from their start, on a thread of its own. */
final class Listener implements AutoCloseable {
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Predicate<String> wanted;
  private final Consumer<ConsumerRecord<byte[], byte[]>> receiver;
  private final Consumer<TopicPartition> skipped;
  private final FutureTask<Void> task = new FutureTask<>(this::listen, null);
  private volatile boolean finishing;
  private volatile boolean closed;

  Listener(
      String bootstrap,
      String isolation,
      Predicate<String> wanted,
      Consumer<ConsumerRecord<byte[], byte[]>> receiver,
      Consumer<TopicPartition> skipped) {
    this.wanted = wanted;
    this.receiver = receiver;
    this.skipped = skipped;
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrap,
                "isolation.level",
                isolation,
                "auto.offset.reset",
                "none",
                "allow.auto.create.topics",
                "false",
                "max.poll.records",
                "20000"),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    Thread.ofPlatform().daemon().start(task);
  }

  private void listen() {
    try (consumer) {
      long lookMillis = 0;
      do {
        if (System.currentTimeMillis() > lookMillis) {
          findTopics();
          lookMillis = System.currentTimeMillis() + 1_000;
        }
        poll();
      } while (!finishing && !closed);
      Map<TopicPartition, Long> ends =
          closed ? Map.of() : consumer.endOffsets(consumer.assignment());
      while (!closed
          && ends.entrySet().stream()
              .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        poll();
      }
    }
  }

  private void findTopics() {
    Set<TopicPartition> known = Set.copyOf(consumer.assignment());
    Set<TopicPartition> found = new HashSet<>();
    try {
      consumer
          .listTopics(Duration.ofSeconds(1))
          .forEach((topic, partitions) -> {
            if (wanted.test(topic)) {
              partitions.forEach(
                  partition -> found.add(new TopicPartition(topic, partition.partition())));
            }
          });
    } catch (TimeoutException brokerIsDown) {
      return;
    }
    found.removeAll(known);
    if (!found.isEmpty()) {
      consumer.assign(Stream.concat(known.stream(), found.stream()).toList());
      consumer.seekToBeginning(found);
    }
  }

  private void poll() {
    if (consumer.assignment().isEmpty()) {
      Time.sleepMillis(100);
      return;
    }
    try {
      consumer.poll(Duration.ofMillis(100)).forEach(receiver);
    } catch (OffsetOutOfRangeException e) {
      e.partitions().forEach(skipped);
      consumer.seekToBeginning(e.partitions());
    }
  }

  /** Reads to the topics' present ends, and throws whatever stopped the thread. */
  void finish() throws Exception {
    finishing = true;
    task.get(3, TimeUnit.MINUTES);
  }

  @Override
  public void close() {
    closed = true;
  }
}
