package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that Tidemark does, or fails to do, holds up the application or the server. */
@Timeout(120)
class HarmlessIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void endsAFrozenReadThatAMigrationWaitsFor() {
    database.execute(
        "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)",
        "CREATE TABLE calm AS SELECT 1");
    Shape shape = database.capture("t");
    Shape calm = database.capture("calm");
    Snapshot bystander = database.closeLater(database.source().connect("calm")).snapshot(calm);
    Snapshot frozen = database.closeLater(database.source().connect("frozen")).snapshot(shape);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    CompletableFuture<Void> read =
        CompletableFuture.runAsync(
            () -> frozen.read(List.of(), Range.ALL, _ -> thaw.join()), THREADS);
    database.await("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'");
    CompletableFuture<Client> migration = inBackground("ALTER TABLE t ADD c int");
    CompletableFuture<Client> write = inBackground("INSERT INTO t VALUES ('y')");

    migration.join();
    write.join();
    thaw.complete(null);
    assertThatThrownBy(read::join).hasCauseInstanceOf(SourceException.class);
    assertThat(bystander.extent()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void goesOnEndingReadsWhenTheNodeThatAskedIsFrozenToo(String tracking) {
    database.execute(
        "ALTER DATABASE %s SET track_activities = %s".formatted(database.name, tracking),
        "SET lock_timeout = '30s'");
    database.execute("CREATE TABLE t (id int)");
    Shape shape = database.capture("t");
    database.closeLater(database.source().connect("frozen")).protection().yieldToWriters();
    Snapshot frozen = database.session().snapshot(shape);

    database.execute("TRUNCATE t");

    assertThatThrownBy(frozen::extent).isInstanceOf(SourceException.class);
  }

  @Test
  void countsTheApplicationsWritersAndTransactions() {
    Session guard = database.session();
    database.client().execute("BEGIN", "SELECT pg_current_xact_id()");
    database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    List<Protection.Writing> rounds = new ArrayList<>();

    TestDatabase.await(() -> {
      database.execute("SELECT pg_current_xact_id()");
      guard.protection().yieldToWriters();
      return rounds.add(guard.protection().writing()) && rounds.getLast().transactions() > 0;
    });

    Protection.Writing seen = rounds.getLast();
    assertThat(seen.writerSeconds() / seen.seconds()).isBetween(0.99, 1.99);
  }

  @Test
  void neverEndsTheApplicationsOwnConnections() {
    database.execute("CREATE TABLE t (id int)");
    Client holder = database.client().execute("BEGIN", "SELECT FROM t");
    CompletableFuture<Client> migration = inBackground("ALTER TABLE t ADD c int");
    database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");
    CompletableFuture<Client> write = inBackground("INSERT INTO t VALUES (1)");
    database.await("count(*) = 2 FROM pg_locks WHERE NOT granted");
    assertThat(database.session().protection().yieldToWriters()).isEqualTo(2);
    database.execute("SELECT pg_sleep(0.5)");
    holder.execute("COMMIT");
    migration.join();
    write.join();
    assertThat(database.query("SELECT count(c) FROM t")).isEqualTo("0");
  }

  @Test
  void aLockedTableFailsAloneAndHoldsNothingUp() {
    database.execute(
        "CREATE TABLE locked (id int); ALTER TABLE locked REPLICA IDENTITY FULL",
        "CREATE TABLE busy (id int); ALTER TABLE busy REPLICA IDENTITY FULL");
    Session session = database.session();
    Client migration = database.client().execute("BEGIN", "LOCK locked");
    database.client().execute("BEGIN", "INSERT INTO busy VALUES (1)");

    List<TableName> tables = session.list().stream().map(Session.Listing::name).toList();

    assertThat(session.capture(tables))
        .hasExactlyElementsOfTypes(Description.Usable.class, Description.Refused.class);
    migration.execute("COMMIT");
    assertThat(session.capture(tables)).hasOnlyElementsOfType(Description.Usable.class);
  }

  @Test
  void capturesManyTablesInOneCall() {
    database.execute(
        """
        DO $$ BEGIN FOR n IN 1..400 LOOP
          EXECUTE format('CREATE TABLE t%s (id int); ALTER TABLE t%1$s REPLICA IDENTITY FULL', n);
        END LOOP; END $$
        """);
    List<TableName> tables = database.session().list().stream().map(Session.Listing::name).toList();
    assertThat(database.session().capture(tables))
        .extracting(description -> ((Description.Usable) description).shape().name())
        .hasSize(400)
        .isEqualTo(tables);
    database.session().release(tables);
    assertThat(database.query("SELECT count(*) FROM pg_publication_rel")).isEqualTo("0");
  }

  @Test
  void marksMoveTheSlotPastUncapturedWrites() {
    database.log();
    long headroom = database.session().protection().headroomBytes().orElseThrow();
    database.execute("CREATE TABLE ignored AS SELECT generate_series(1, 600000)");
    String written = database.query("SELECT pg_current_wal_lsn()");
    assertThat(database.session().protection().headroomBytes().orElseThrow()).isLessThan(headroom);

    TestDatabase.await(() -> {
      database.execute("CHECKPOINT");
      byte[] mark = {1};
      database.session().mark(List.of(mark));
      database.log().tail().confirm(database.log().through(mark).getLast().pos());
      return database
          .query("SELECT restart_lsn > '" + written + "' FROM pg_replication_slots")
          .equals("t");
    });
  }

  @Test
  void theServerShutsDownThoughTheTailHasConfirmedNothing() {
    database.execute("CREATE TABLE t (id int)");
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t VALUES (1)");
    CompletableFuture<?> following =
        CompletableFuture.supplyAsync(() -> database.log().through(new byte[1]), THREADS);

    SERVER.restart();

    assertThatThrownBy(following::join).hasCauseInstanceOf(SourceException.class);
    database.disconnect();
    assertThat(database.replay(shape)).hasSize(1);
  }

  @Test
  void theTailAnswersTheServerWhileNobodyPollsIt() {
    database.events();
    String first = "SELECT coalesce(reply_time, now()) FROM pg_stat_replication";
    String seen = database.query(first);
    database.await("reply_time > '" + seen + "' FROM pg_stat_replication");
    assertThat(database.events()).isEmpty();
  }

  @Test
  void aReaderThatGivesUpCanStillWriteAMark() {
    database.execute("CREATE TABLE t AS SELECT generate_series(1, 500000)");
    Shape shape = database.capture("t");
    try (Snapshot snapshot = database.session().snapshot(shape)) {
      assertThatThrownBy(() ->
              snapshot.read(
                  List.of(),
                  Range.ALL,
                  _ -> {
                    throw new IllegalStateException("the disk is full");
                  }))
          .hasMessage("the disk is full");
    }
    assertThat(database.events()).isEmpty();
  }

  private CompletableFuture<Client> inBackground(String sql) {
    Client client = database.client();
    return CompletableFuture.supplyAsync(() -> client.execute(sql), THREADS);
  }
}
