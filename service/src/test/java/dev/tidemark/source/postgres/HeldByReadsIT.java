package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a frozen read holds besides its table, and what becomes of those who need that. */
@Timeout(120)
class HeldByReadsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start("autovacuum = off");

  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  /** Without the remedy the wait has no end, so this can allow for a slow machine. */
  private static final String IMPATIENT = "SET lock_timeout = '10s'";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final String ours =
      " FROM pg_stat_activity WHERE usename = '" + administrator.role() + "'";
  private final CompletableFuture<Void> thaw = new CompletableFuture<>();
  private Session session;
  private Shape shape;

  @BeforeEach
  void capture() {
    database.execute(
        "CREATE TABLE t AS SELECT id, repeat('x', 1000) AS filler FROM generate_series(1, 30000) id",
        "CREATE INDEX t_id ON t (id)");
    administrator.setUp();
    shape = database.capture("t");
    database.disconnect();
    session = database.closeLater(administrator.source().connect("node"));
  }

  @AfterEach
  void thaw() {
    thaw.complete(null);
  }

  @Test
  void aSnapshotLocksOnlyItsTable() {
    Snapshot snapshot = session.snapshot(shape);
    snapshot.share();
    snapshot.file();
    snapshot.isScattered(List.of(0), snapshot.sample(List.of(0), 2).getFirst());
    // By now the read looks for the watchdog again.
    database.execute("SELECT pg_sleep(0.6)");
    var _ = freeze(images -> snapshot.readPiece(snapshot.extent(), 0, 1, images));

    assertThat(lockedByTheRead()).isEqualTo("t t_id");
  }

  @Test
  void aReadOfWholeTablesLocksOnlyTheTableInHand() {
    var _ = freeze(images -> session.readWhole(List.of(shape), images, _ -> {}));

    assertThat(lockedByTheRead()).isEqualTo("t");
  }

  @Test
  void aScanOutlastsARewriteOfEveryCatalog() {
    Snapshot scan = session.snapshot(shape);

    SERVER.execute(IMPATIENT, "VACUUM FULL");
    database.execute(IMPATIENT, "VACUUM FULL pg_class, pg_attribute, pg_type, pg_proc");

    assertThat(scan.extent()).isPositive();
  }

  @Test
  void theWatchdogWorksWhileASharedCatalogIsLocked() {
    Snapshot scan = session.snapshot(shape);
    TestDatabase.Client migration = database.client().execute(IMPATIENT);
    // Fills the caches of both, so that only a query of the catalog itself would wait.
    migration.execute("BEGIN", "LOCK t IN ACCESS SHARE MODE", "COMMIT", "SELECT pg_sleep(0.5)");
    TestDatabase.Client holder = database.client().execute("BEGIN", IMPATIENT, "LOCK pg_database");
    try {
      migration.execute("BEGIN", "LOCK t", "COMMIT");
    } finally {
      holder.execute("COMMIT");
    }

    assertThatThrownBy(scan::extent).isInstanceOf(SourceException.class);
  }

  @Test
  void aReadGivesWayToThoseBehindAVacuumThatWaitsForItsPage() {
    Snapshot scan = session.snapshot(shape);
    CompletableFuture<Void> read = freeze(images -> scan.read(List.of(), Range.ALL, images));
    TestDatabase.Client vacuum = database.client();
    var _ = CompletableFuture.runAsync(() -> vacuum.execute("VACUUM FREEZE t"), THREADS);
    database.await("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'BufferPin'");
    database.execute("SELECT pg_sleep(0.5)");
    assertThat(lockedByTheRead()).as("a vacuum alone may wait").isNotNull();

    database.execute(IMPATIENT, "BEGIN", "LOCK t IN SHARE ROW EXCLUSIVE MODE", "COMMIT");

    thaw();
    assertThatThrownBy(read::join).hasCauseInstanceOf(SourceException.class);
  }

  @Test
  @KnownIssue("nothing ends a frozen read once the watchdog was ended and no coordinator runs")
  void aFrozenReadGivesWayThoughTheWatchdogWasEnded() {
    Snapshot scan = session.snapshot(shape);
    var _ = freeze(images -> scan.read(List.of(), Range.ALL, images));
    database.execute(
        "SELECT pg_terminate_backend(pid, 5000)"
            + ours
            + " AND application_name LIKE '% watchdog'");

    assertThatCode(() -> database.execute("SET lock_timeout = '2s'", "ALTER TABLE t ADD c int"))
        .doesNotThrowAnyException();
  }

  private CompletableFuture<Void> freeze(Consumer<Consumer<Slice>> read) {
    CompletableFuture<Void> done =
        CompletableFuture.runAsync(() -> read.accept(_ -> thaw.join()), THREADS);
    database.await("count(*) = 1" + ours + " AND wait_event = 'ClientWrite'");
    return done;
  }

  private String lockedByTheRead() {
    return database.query(
        """
        SELECT string_agg(relation::regclass::text, ' ' ORDER BY relation) FROM pg_locks
        WHERE pid IN (SELECT pid %s AND application_name LIKE '%% node')
        """
            .formatted(ours));
  }
}
