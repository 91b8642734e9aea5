package dev.tidemark.source.postgres;

import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/** Runs one statement after another until it is closed. Only a missing table may fail one. */
final class Writer implements AutoCloseable {
  private final AtomicLong longestNanos = new AtomicLong();
  private final AtomicLong done = new AtomicLong();
  private final CompletableFuture<Void> finished;
  private volatile boolean stop;

  Writer(PostgresServer server, LongFunction<String> statements) {
    finished =
        CompletableFuture.runAsync(
            () -> run(server, statements), task -> Thread.ofPlatform().daemon().start(task));
  }

  void awaitMore(long statements) {
    long target = done.get() + statements;
    TestDatabase.await(() -> done.get() >= target || finished.isDone());
  }

  Duration longestWait() {
    return Duration.ofNanos(longestNanos.get());
  }

  @Override
  public void close() {
    stop = true;
    finished.join();
  }

  private void run(PostgresServer server, LongFunction<String> statements) {
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      while (!stop) {
        long startNanos = System.nanoTime();
        try {
          statement.execute(statements.apply(done.get()));
        } catch (SQLException e) {
          if (!"42P01".equals(e.getSQLState())) {
            throw e;
          }
        }
        longestNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
        done.incrementAndGet();
        LockSupport.parkNanos(1_000_000);
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
