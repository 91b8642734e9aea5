package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.SourceException;
import java.sql.Statement;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection that has died without a word, as when a firewall forgets it. A query may
 * rightly take long, so no short time limit can do that. But if one has been waiting for seconds
 * and its {@link Backend} has been idle all along, the query or its answer is lost.
 */
public final class AnswerWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerWatch.class);
  private static final long STEP_MILLIS = 250;
  private static final long PATIENCE_MILLIS = 2_000;

  /** Less than the patience, as an answer that was lost on its way has ended the idleness anew. */
  private static final long IDLE_MILLIS = 1_500;

  private final Database database;
  private final Backend backend;
  private final Thread thread;

  /** {@code connect} leads to the same server. */
  public AnswerWatch(Database database, Supplier<Database> connect) {
    this.database = database;
    backend = new Backend(database, connect);
    thread = Thread.ofPlatform().name("answer-watch").daemon().unstarted(this::watch);
  }

  public void start() {
    thread.start();
  }

  /** It counts its own naps, so a pause of this process is no wait. */
  private void watch() {
    try {
      Optional<Statement> last = Optional.empty();
      for (long waitedMillis = 0; ; ) {
        Thread.sleep(STEP_MILLIS);
        Optional<Statement> awaited = database.awaited();
        waitedMillis = awaited.isPresent() && awaited.equals(last) ? waitedMillis + STEP_MILLIS : 0;
        last = awaited;
        if (waitedMillis >= PATIENCE_MILLIS) {
          waitedMillis = 0;
          if (isIdle() && database.awaited().equals(awaited)) {
            LOG.warn("A query or its answer was lost on the way; closing that connection");
            database.close();
          }
        }
      }
    } catch (InterruptedException e) {
      // The connection is no longer in use.
    }
  }

  private boolean isIdle() {
    try {
      return backend.hasBeenIdleFor(IDLE_MILLIS);
    } catch (SourceException unanswered) {
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
