package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Shape;
import dev.tidemark.testing.PostgresServer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server that is shutting down lets no writer in, so the relay must not hold it up. */
class ShutdownIT {
  @Test
  void aTailThatIsBehindLetsTheServerStopAndLosesNothing() {
    try (PostgresServer server = PostgresServer.start();
        TestDatabase database = new TestDatabase(server)) {
      database.execute("CREATE TABLE t (id int, filler text)");
      Shape shape = database.capture("t");
      // The tail is open and nobody polls it, as while Kafka is down. No socket holds this much.
      database.execute(
          "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 50000) n");

      assertThat(CompletableFuture.runAsync(server::stop)).succeedsWithin(Duration.ofSeconds(30));

      server.resume();
      database.disconnect();
      assertThat(database.replay(shape)).hasSize(50_000);
    }
  }
}
