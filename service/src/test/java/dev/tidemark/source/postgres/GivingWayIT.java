package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads give way to writers with no help from any of Tidemark's processes. A snapshot that the test
 * leaves alone stands for a frozen reader. Tidemark has its own role, which cannot see what the
 * application's connections are doing.
 */
@Timeout(120)
class GivingWayIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);
  private static final String IMPATIENT = "SET lock_timeout = '1s'";
  private static final String BUILD = "CREATE INDEX CONCURRENTLY ON other (id)";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = "role_" + database.name;
  private final String ours = " FROM pg_stat_activity WHERE usename = '" + role + "'";
  private Source source;
  private Shape shape;

  @BeforeEach
  void createTables() {
    database.execute(
        "CREATE ROLE " + role + " LOGIN",
        "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)",
        "CREATE TABLE other AS SELECT 1 AS id",
        "CREATE TABLE third AS SELECT 1 AS id");
    source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript());
    shape = database.capture("t");
    database.disconnect();
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", Source.COMMAND})
  void aReadGivesWayThoughNoCoordinatorEverRan(String owner) {
    Snapshot frozen = connect(owner).snapshot(shape);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    CompletableFuture<Void> read =
        CompletableFuture.runAsync(
            () -> frozen.read(List.of(), Range.ALL, _ -> thaw.join()), THREADS);
    database.await("count(*) = 1" + ours + " AND wait_event = 'ClientWrite'");

    try {
      database.execute(IMPATIENT, "ALTER TABLE t ADD c int");
    } finally {
      thaw.complete(null);
    }

    assertThatThrownBy(read::join).hasCauseInstanceOf(SourceException.class);
  }

  @Test
  void aReadGivesWayAfterTheCoordinatorHasDiedAndItsConnectionsWereEnded() {
    Session coordinator = connect("coordinator");
    coordinator.protection().yieldToWriters();
    Snapshot frozen = connect("node").snapshot(shape);
    coordinator.close();
    try (Session successor = connect("successor")) {
      successor.protection().disconnect("coordinator");
    }
    database.execute("SELECT pg_sleep(0.5)");

    database.execute(IMPATIENT, "ALTER TABLE t ADD c int");

    assertThatThrownBy(frozen::extent).isInstanceOf(SourceException.class);
  }

  @Test
  void aReadRestoresTheProtectionThatAnAdministratorEnded() {
    Snapshot scan = connect("node").snapshot(shape);
    database.execute(
        "SELECT pg_terminate_backend(pid, 5000)" + ours + " AND application_name NOT LIKE '% node'",
        "SELECT pg_sleep(1)");
    scan.readPiece(scan.extent(), 0, 100, _ -> {});

    database.execute(IMPATIENT, "ALTER TABLE t ADD c int");

    assertThatThrownBy(scan::extent).isInstanceOf(SourceException.class);
  }

  @Test
  void everyPartOfAScanGivesWayToAWriterBehindAMigrationBehindAnIndexBuild() {
    connect("coordinator").protection().yieldToWriters();
    Snapshot first = connect("node").snapshot(shape);
    String shared = first.share();
    List<Snapshot> parts =
        IntStream.range(0, 10)
            .mapToObj(_ -> connect("node").join(shape, shared).orElseThrow())
            .toList();
    var _ = queue(1, BUILD);
    var _ = queue(2, "ALTER TABLE other ADD c int");

    database.execute(IMPATIENT, "INSERT INTO other VALUES (2)");

    parts.forEach(part -> assertThatThrownBy(part::extent).isInstanceOf(SourceException.class));
  }

  @Test
  void aReadGivesWayToAWriterThatWaitsForARowOfSomeoneWhoWaitsForIt() {
    connect("coordinator").protection().yieldToWriters();
    Snapshot scan = connect("node").snapshot(shape);
    var _ = queue(1, BUILD);
    var _ = queue(2, "BEGIN", "UPDATE third SET id = 2", "ANALYZE other", "COMMIT");

    database.execute(IMPATIENT, "UPDATE third SET id = 3");

    assertThatThrownBy(scan::extent).isInstanceOf(SourceException.class);
  }

  @Test
  void everyPartOfAScanGivesWayToAnIndexBuildBeforeItsTimeIsUp() {
    Snapshot first = connect("node").snapshot(shape);
    Snapshot second = connect("node").join(shape, first.share()).orElseThrow();

    database.execute("SET lock_timeout = '10s'", BUILD);

    assertThatThrownBy(second::extent).isInstanceOf(SourceException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {BUILD, "CREATE INDEX CONCURRENTLY ON t (repeat)"})
  void theScanThatFollowsLetsLaterBuildsPassAndKeepsItsRows(String build) {
    loseAScan();
    Snapshot first = connect("node").snapshot(shape);
    long extent = first.extent();
    Snapshot second = connect("node").join(shape, first.share()).orElseThrow();
    second.share();
    database.execute("DELETE FROM t", "INSERT INTO t VALUES ('y')");

    AtomicLong rows = new AtomicLong();
    first.readPiece(
        extent,
        0,
        3,
        _ -> {
          if (rows.incrementAndGet() % 3000 == 0) {
            database.execute("SET lock_timeout = '10s'", build, "VACUUM t");
          }
        });
    second.readPiece(extent, 1, 3, _ -> rows.incrementAndGet());
    Snapshot third = connect("node").join(shape, second.share()).orElseThrow();
    third.readPiece(extent, 2, 3, _ -> rows.incrementAndGet());
    assertThat(rows).hasValue(30_000);
    assertThat(third.token()).isEqualTo(first.token());

    database.execute(IMPATIENT, "ALTER TABLE t ADD c int");
    assertThatThrownBy(() -> first.readPiece(extent, 0, 3, _ -> {}))
        .isInstanceOf(SourceException.class);
  }

  /** The new index of its values out of line could lack some that the scan sees. */
  @Test
  @KnownIssue("a scan starts over at each concurrent rebuild of its own table's indexes")
  void theScanThatFollowsKeepsItsRowsThroughARebuildOfItsOwnTable() {
    loseAScan();
    Snapshot scan = connect("node").snapshot(shape);
    scan.share();

    database.execute("SET lock_timeout = '10s'", "REINDEX TABLE CONCURRENTLY t");
    assertThatCode(() -> scan.readPiece(1, 0, 1, _ -> {})).doesNotThrowAnyException();
  }

  /** The rebuild waits for somebody else first, and would then not wait for a renewed snapshot. */
  @Test
  void anotherBuildLetsNoSuchRebuildPass() {
    loseAScan();
    Client older = database.client().execute("BEGIN", "DECLARE c CURSOR FOR SELECT 1");
    Snapshot scan = connect("node").snapshot(shape);
    scan.share();
    CompletableFuture<Client> rebuild = queue(1, "REINDEX TABLE CONCURRENTLY t");
    older.execute("CLOSE c");

    database.execute("SET lock_timeout = '10s'", BUILD);

    assertThatThrownBy(scan::extent).isInstanceOf(SourceException.class);
    older.execute("COMMIT");
    rebuild.join();
  }

  private void loseAScan() {
    try (Snapshot scan = connect("node").snapshot(shape)) {
      scan.share();
      database.execute("SET lock_timeout = '10s'", BUILD);
    }
  }

  @Test
  void aScanGoesOnWhileNobodyWaitsForIt() {
    Snapshot scan = connect("node").snapshot(shape);
    Client writer =
        database.client().execute("BEGIN", "UPDATE third SET id = 2", "UPDATE other SET id = 2");
    CompletableFuture<Client> build = queue(1, BUILD);
    var _ = queue(2, "UPDATE third SET id = 3");
    database.execute("SELECT pg_sleep(1)");

    assertThat(LogRecorder.count(images -> scan.read(List.of(), Range.ALL, images)).values())
        .containsExactly(30_000L);

    assertThat(build).isNotDone();
    scan.close();
    writer.execute("COMMIT");
    build.join();
  }

  @Test
  void manyReadersShareOneWatchdogWhichLeavesWithTheLast() {
    List<Session> readers = IntStream.range(0, 8).mapToObj(_ -> connect("node")).toList();
    readers.stream()
        .map(reader -> CompletableFuture.supplyAsync(() -> reader.snapshot(shape), THREADS))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(database.query("SELECT count(*)" + ours)).isEqualTo("9");

    readers.forEach(Session::close);

    database.await("count(*) = 0" + ours);
  }

  private Session connect(String owner) {
    return database.closeLater(source.connect(owner));
  }

  /** Returns once the statements wait for a lock, and make that many who do. */
  private CompletableFuture<Client> queue(int waiting, String... statements) {
    Client client = database.client();
    CompletableFuture<Client> done =
        CompletableFuture.supplyAsync(() -> client.execute(statements), THREADS);
    database.await(
        "count(*) = %d FROM pg_stat_activity WHERE wait_event_type = 'Lock'".formatted(waiting)
            + " AND datname = current_database()");
    return done;
  }
}
