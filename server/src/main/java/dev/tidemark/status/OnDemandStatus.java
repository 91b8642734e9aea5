package dev.tidemark.status;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's status for any number of threads. It has Kafka clients only while someone asks, so
 * an idle node pays nothing for its page, and it is read at most once a second however many ask.
 */
public final class OnDemandStatus implements Supplier<Status> {
  private static final Duration FRESH = Duration.ofSeconds(1);
  private static final Duration IDLE = Duration.ofMinutes(3);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Config config;
  private final Lock lock = new ReentrantLock();
  private @Nullable StatusReader reader;
  private @Nullable Status latest;
  private long latestNanos;

  public OnDemandStatus(Config config) {
    this.config = config;
  }

  @Override
  public Status get() {
    lockInTime();
    try {
      if (latest == null || System.nanoTime() - latestNanos > FRESH.toNanos()) {
        latest = null;
        if (reader == null) {
          reader = new StatusReader(config);
          closeWhenIdle();
        }
        latestNanos = System.nanoTime();
        latest = reader.read();
      }
      return latest;
    } finally {
      lock.unlock();
    }
  }

  /** While Kafka is away, requests must not pile up behind the one that waits for it. */
  private void lockInTime() {
    try {
      if (lock.tryLock(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new IllegalStateException("still waiting for Kafka");
  }

  private void closeWhenIdle() {
    Executor later =
        CompletableFuture.delayedExecutor(
            IDLE.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread);
    // The future keeps a failure to close from being taken for a bug that stops the node.
    var _ = CompletableFuture.runAsync(this::closeIfIdle, later);
  }

  private void closeIfIdle() {
    lock.lock();
    try {
      if (System.nanoTime() - latestNanos < IDLE.toNanos()) {
        closeWhenIdle();
      } else {
        StatusReader idle = requireNonNull(reader);
        reader = null;
        latest = null;
        idle.close();
      }
    } finally {
      lock.unlock();
    }
  }
}
