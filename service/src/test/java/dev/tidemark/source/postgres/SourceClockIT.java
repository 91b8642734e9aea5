package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.StandbyWatch;
import dev.tidemark.testing.FakeClock;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server's clock is set back by an hour while a read is open. */
@Timeout(120)
class SourceClockIT {
  @AutoClose private final PostgresServer server = PostgresServer.start();

  private final TestDatabase database = new TestDatabase(server);
  private Shape shape;

  @BeforeEach
  void createTable() {
    database.execute("CREATE TABLE t AS SELECT 1 AS id");
    shape = database.capture("t");
    database.disconnect();
  }

  private void setBackDuringARead(PostgresServer read) throws IOException, InterruptedException {
    Path clock = read.dataDirectory().resolveSibling("clock");
    read.restartOn(clock);
    if (!database.replicas.isEmpty()) {
      database.awaitReplay(read);
    }
    var _ = database.closeLater(database.source().connect("node")).snapshot(shape);

    FakeClock.set(clock, "-1h");
    // Each process of the server sees the step within a second.
    Thread.sleep(2000);
    assertThat(
            read.query(
                "SELECT bool_or(xact_start > clock_timestamp()) FROM pg_stat_activity"
                    + " WHERE application_name LIKE '% node'"))
        .isEqualTo("t");
  }

  @Test
  void theReadStillGivesWay() throws Exception {
    setBackDuringARead(server);
    Session coordinator = database.closeLater(database.source().connect("coordinator"));
    Thread migration = Thread.ofPlatform().daemon().start(this::migrate);

    TestDatabase.await(() -> {
      coordinator.protection().yieldToWriters();
      return !migration.isAlive();
    });

    database.execute("SELECT c FROM t");
  }

  @Test
  void onAStandbyItGivesWayToReplay() throws Exception {
    try (PostgresServer standby =
        server.startStandby("standby", "max_standby_streaming_delay = -1")) {
      database.replicas.add(standby.url(database.name));
      setBackDuringARead(standby);
      StandbyWatch watch =
          database.closeLater(
              database.source().standbys("coordinator").values().iterator().next().get());

      migrate();
      String written = database.query("SELECT pg_logical_emit_message(true, 'test', '')");

      TestDatabase.await(() ->
          watch.replayLagMicros() == 0
              && "t".equals(standby.query("SELECT pg_last_wal_replay_lsn() >= '" + written + "'")));
    }
  }

  @Test
  @KnownIssue("the watchdog sleeps by the wall clock, and only a node can replace it")
  void aReadGivesWayThoughEveryNodeIsFrozen() throws Exception {
    setBackDuringARead(server);
    Thread migration = Thread.ofPlatform().daemon().start(this::migrate);

    migration.join(2000);

    assertThat(migration.isAlive()).isFalse();
  }

  @AfterEach
  void disconnect() {
    database.disconnect();
  }

  private void migrate() {
    database.client().execute("ALTER TABLE t ADD c int");
  }
}
