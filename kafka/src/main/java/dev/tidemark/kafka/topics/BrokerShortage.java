package dev.tidemark.kafka.topics;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How long Kafka has had too few brokers for a new topic. It leaves a broker out while that shuts
 * down, and counts it again once it is down, so every rolling restart of three gives this refusal.
 * All topics share the wait, so a broker that was removed for good costs it only once.
 */
final class BrokerShortage {
  static final Duration LONGEST_SHUTDOWN = Duration.ofMinutes(2);

  private final LongSupplier nanos;
  private @Nullable Long sinceNanos;

  BrokerShortage(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Notes a refusal, and returns whether it is worth another try. */
  synchronized boolean mayPass() {
    long now = nanos.getAsLong();
    sinceNanos = sinceNanos == null ? now : sinceNanos;
    return now - sinceNanos < LONGEST_SHUTDOWN.toNanos();
  }

  synchronized void end() {
    sinceNanos = null;
  }
}
