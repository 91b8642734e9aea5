package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The tail waits for a WAL sender that is busy, and not for one that is gone. */
class SilentSenderIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void waitsForASenderThatIsBusy() {
    assertWaits(Duration.ofSeconds(10));
  }

  @Test
  @Tag("long")
  void waitsForItLongerThanForAnyOtherAnswer() {
    assertWaits(Duration.ofMillis(Database.SILENCE_MILLIS).plusSeconds(15));
  }

  private void assertWaits(Duration busy) {
    database.execute("CREATE TYPE mood AS ENUM ('calm')", "CREATE TABLE t (now mood)");
    Shape shape = database.capture("t");
    database.disconnect();
    database.events();
    Client writer = database.client().execute("BEGIN", "INSERT INTO t VALUES ('calm')");
    Client holder = database.client().execute("BEGIN", "LOCK pg_enum");
    try {
      writer.execute("COMMIT");
      database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");

      listen(database.log(), busy);
    } finally {
      holder.execute("COMMIT");
    }

    assertThat(database.replay(shape)).hasSize(1);
  }

  @Test
  void hangsUpSoonOnAConnectionThatDiedWithoutAWord() {
    assertThat(failureAtTheDeathOf("START_REPLICATION")).hasMessageContaining("stopped answering");
  }

  @Test
  void hangsUpSoonOnItsSecondConnectionIfThatDiedWithoutAWord() {
    database.execute("CREATE TABLE t (id int)");
    database.capture("t");
    database.disconnect();

    assertThat(failureAtTheDeathOf(" rights")).isInstanceOf(SourceException.class);
  }

  /** How a tail ends once the connection that has carried this text has gone silent. */
  private Throwable failureAtTheDeathOf(String text) {
    CountDownLatch over = new CountDownLatch(1);
    AtomicBoolean dead = new AtomicBoolean();
    try (TcpProxy proxy = new TcpProxy(SERVER.port())) {
      proxy.watch(() -> {
        AtomicBoolean streams = new AtomicBoolean();
        return (_, bytes, length) -> {
          if (streams.get() && dead.get()) {
            over.await();
          } else if (new String(bytes, 0, length, ISO_8859_1).contains(text)) {
            streams.set(true);
          }
        };
      });
      String url = SERVER.url(database.name).replace(":" + SERVER.port(), ":" + proxy.port());
      LogRecorder log =
          database.closeLater(new LogRecorder(database.source(url, database.name).tail("relay")));
      dead.set(true);

      database.execute("SELECT pg_logical_emit_message(true, 'test', '')");
      return assertTimeoutPreemptively(
          Duration.ofSeconds(60), () -> catchThrowable(() -> listen(log, Duration.ofSeconds(40))));
    } finally {
      over.countDown();
    }
  }

  private static void listen(LogRecorder log, Duration duration) {
    long untilNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - untilNanos < 0) {
      log.tail().poll(log, 50);
    }
  }
}
