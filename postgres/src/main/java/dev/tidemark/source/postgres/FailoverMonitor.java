package dev.tidemark.source.postgres;

import dev.tidemark.source.FailoverReadiness;
import dev.tidemark.source.FailoverReadiness.Outcome;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.setup.FailoverCheck;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a recent {@link FailoverReadiness}. The standbys are asked on another thread, because the
 * caller writes the heartbeats and a dead standby is silent for seconds.
 */
final class FailoverMonitor {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Connector connector;
  private final String owner;
  private Optional<FailoverReadiness> latest = Optional.empty();
  private CompletableFuture<Optional<FailoverReadiness>> next =
      CompletableFuture.completedFuture(latest);
  private long dueNanos = System.nanoTime();

  FailoverMonitor(Connector connector, String owner) {
    this.connector = connector;
    this.owner = owner;
  }

  Optional<FailoverReadiness> latest(Database primary) {
    boolean answered = next.isDone();
    latest = next.getNow(latest);
    if (answered && System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      FailoverCheck check = FailoverCheck.of(primary, connector.primary(), connector.names());
      if (latest.filter(found -> found.outcome() == Outcome.LOSSLESS).isEmpty()) {
        check.helpCopiesAlong(primary);
      }
      next = CompletableFuture.supplyAsync(() -> inspect(check), Thread::startVirtualThread);
    }
    return latest;
  }

  private Optional<FailoverReadiness> inspect(FailoverCheck check) {
    Optional<FailoverReadiness> readiness = check.readiness(owner);
    if (readiness.filter(found -> found.outcome() == Outcome.LOSES_EVENTS).isPresent()) {
      check.dropFormerSlots(owner);
    }
    return readiness;
  }
}
