package dev.tidemark.source.postgres.standby;

import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a process knows of one standby. Safe to share between threads. */
final class Standby {
  private static final long FIRST_REST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(16).toNanos();

  /** Longer than it takes to find that a frozen standby does not answer. */
  private static final long RETRY_NANOS = Duration.ofSeconds(15).toNanos();

  private final PostgresUrl url;
  private @Nullable String trouble;
  private long restNanos;
  private long dueNanos;

  Standby(PostgresUrl url) {
    this.url = url;
  }

  PostgresUrl url() {
    return url;
  }

  synchronized boolean isWorthTrying() {
    return trouble == null || System.nanoTime() - dueNanos >= 0;
  }

  /** Trying one that has failed can take seconds, so one reader does it for all. */
  synchronized void trying() {
    dueNanos = System.nanoTime() + RETRY_NANOS;
  }

  synchronized void worked() {
    trouble = null;
    restNanos = 0;
  }

  synchronized void failed(String reason) {
    trouble = reason;
    restNanos = Math.clamp(2 * restNanos, FIRST_REST_NANOS, LONGEST_REST_NANOS);
    dueNanos = System.nanoTime() + restNanos;
  }

  /** Why the last try failed, if it did. */
  synchronized Optional<String> trouble() {
    return Optional.ofNullable(trouble)
        .map(reason -> "the standby %s is not being read: %s".formatted(url.address(), reason));
  }
}
