package dev.tidemark.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.testing.PostgresServer;
import java.net.URI;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The watch must see a role that really does harm, or its silence in a trial means nothing. */
class PostgresWatchIT {
  @Test
  void seesConnectionsLocksAndWaitingWriters() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        PostgresWatch watch = new PostgresWatch(login(server, "postgres"))) {
      server.execute("CREATE ROLE capture LOGIN SUPERUSER", "CREATE TABLE t (id int)");
      List<Connection> connections = new ArrayList<>();
      while (connections.size() <= Setup.MAX_CONNECTIONS) {
        connections.add(login(server, "capture").connect());
      }
      try (Statement statement = connections.getFirst().createStatement()) {
        statement.execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE; LOCK t IN SHARE MODE");
      }
      var write = CompletableFuture.runAsync(() -> server.execute("INSERT INTO t VALUES (1)"));

      Time.await(
          "the watch",
          () ->
              Math.min(watch.burden().blockedMillis(), watch.burden().publishingMillis()) > 1_000);
      for (Connection connection : connections) {
        connection.close();
      }
      write.join();

      Burden burden = watch.burden();
      assertThat(burden.connections()).isEqualTo(Setup.MAX_CONNECTIONS + 1);
      assertThat(burden.lockModes()).containsOnly("ShareLock", "ShareUpdateExclusiveLock");
    }
  }

  private static Superuser login(PostgresServer server, String role) {
    return new Superuser(
        URI.create("postgresql://" + role + "@127.0.0.1:" + server.port() + "/postgres"));
  }
}
