package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads by a role that may select single columns, and so may neither lock nor use ctid. */
class ColumnGrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private Session session;
  private Shape shape;

  @BeforeEach
  void capture() {
    database.excludedColumns.put("t", Set.of("mail"));
    database.execute(
        "CREATE TABLE t AS SELECT id, 'm' AS mail FROM generate_series(1, 5000) id",
        "GRANT SELECT (id) ON t TO " + administrator.role());
    administrator.setUp();
    session = database.closeLater(administrator.source().connect("node"));
    Description table = session.capture(List.of(new TableName("public", "t"))).getFirst();
    shape = ((Description.Usable) table).shape();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "ctid"})
  void thePiecesOfAScanHoldEachRowOnce(String granted) {
    database.execute("GRANT SELECT (" + granted + ") ON t TO " + administrator.role());
    assertScansEveryRow();
  }

  @Test
  void aReadThatWaitedForARewriteNeverFindsTheTableEmpty() {
    TestDatabase.Client migration =
        database.client().execute("BEGIN", "ALTER TABLE t ALTER id TYPE int USING id + 1");
    CompletableFuture<Snapshot> read =
        CompletableFuture.supplyAsync(
            () -> session.snapshot(shape), task -> Thread.ofPlatform().daemon().start(task));
    database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");

    migration.execute("COMMIT");

    assertThatThrownBy(read::join).hasMessageContaining("was rewritten");
    assertScansEveryRow();
  }

  @Test
  @KnownIssue("the log of a live table still has a column whose grant was revoked")
  void aColumnWhoseGrantIsRevokedLeavesTheLog() {
    LogRecorder log = database.closeLater(new LogRecorder(administrator.source().tail("relay")));
    log.events(session);

    database.execute(
        "REVOKE SELECT (id) ON t FROM " + administrator.role(), "INSERT INTO t VALUES (0, 'm')");

    assertThat(log.events(session))
        .doesNotContain(
            new LogRecorder.Changed(
                shape.relation(), shape.layout(), null, Image.of(List.of("0"))));
  }

  private void assertScansEveryRow() {
    try (Snapshot snapshot = session.snapshot(shape)) {
      long extent = snapshot.extent();
      assertThat(
              LogRecorder.count(
                      images -> {
                        for (int piece = 0; piece < 3; piece++) {
                          snapshot.readPiece(extent, piece, 3, images);
                        }
                      })
                  .values())
          .hasSize(5000)
          .containsOnly(1L);
    }
  }
}
