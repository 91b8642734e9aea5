package dev.tidemark.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.errors.WakeupException;

/** Kafka's clients time all their waits by the wall clock, so a step back prolongs them as much. */
final class WallClock {
  private static final long SLACK_MILLIS = 1000;

  private long offsetMillis = offsetMillis();

  /** Whether that has happened since the last call. */
  boolean wasSetBack() {
    long former = offsetMillis;
    offsetMillis = offsetMillis();
    return offsetMillis < former - SLACK_MILLIS;
  }

  /** A poll that a steady timer ends if it is overdue. */
  static <K, V> ConsumerRecords<K, V> poll(Consumer<K, V> consumer, Duration timeout) {
    CompletableFuture<Boolean> overdue = new CompletableFuture<>();
    var unused =
        overdue
            .completeOnTimeout(true, timeout.toMillis() + SLACK_MILLIS, TimeUnit.MILLISECONDS)
            .thenAccept(late -> {
              if (late) {
                consumer.wakeup();
              }
            });
    try {
      return consumer.poll(timeout);
    } catch (WakeupException e) {
      return ConsumerRecords.empty();
    } finally {
      overdue.complete(false);
    }
  }

  private static long offsetMillis() {
    return System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
