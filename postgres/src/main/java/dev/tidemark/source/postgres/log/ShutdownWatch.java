package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hangs up on a server that is shutting down, if the tail is behind. The server has shut every
 * writer out by then, and would first send all the rest of its log. It tells only a new connection.
 * A tail that keeps up reads to the end, which a switchover with no copy of the slot needs.
 */
final class ShutdownWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownWatch.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final long BEHIND_MICROS = 1_000_000;

  private final Database replication;
  private final String application;
  private final Thread thread =
      Thread.ofPlatform().daemon().name("postgres-shutdown").unstarted(this::watch);
  private volatile boolean keptUp;

  /** Call it before the connection streams. */
  ShutdownWatch(Database replication) {
    this.replication = replication;
    application = replication.text("SHOW application_name");
  }

  void start() {
    thread.start();
  }

  /** Notes a message, and when the last transaction up to it was committed. */
  void sent(long sentMicros, long commitMicros) {
    if (!keptUp && sentMicros - commitMicros < BEHIND_MICROS) {
      keptUp = true;
    }
  }

  private void watch() {
    try {
      do {
        keptUp = false;
        Thread.sleep(INTERVAL);
      } while (keptUp || !isShuttingDown());
      LOG.info("PostgreSQL is shutting down; the rest of its log is read after its start");
      replication.close();
    } catch (InterruptedException closed) {
      // The tail has ended.
    }
  }

  private boolean isShuttingDown() {
    try {
      Database.openAny(replication.url(), application).close();
      return false;
    } catch (SourceException e) {
      return ServerErrors.state(e).equals("57P03");
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
