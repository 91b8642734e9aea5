package dev.tidemark.source.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A rebuilt TOAST index lacks the values that only an older scan sees. That scan may be ended, but
 * must never look for them there.
 */
@Timeout(120)
class RebuiltValuesIT {
  private static final String BUILD = "CREATE INDEX CONCURRENTLY ON other (id)";
  private static final String REBUILD = "REINDEX TABLE CONCURRENTLY t";

  @AutoClose private final PostgresServer server = PostgresServer.start();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRebuildEndsTheScanOrLeavesItEveryValue(boolean inMidRead) {
    try (TestDatabase database = new TestDatabase(server)) {
      Snapshot scan = scanOfReplacedValues(database);
      if (inMidRead) {
        assertEndedOrWhole(scan, () -> holdUp(database, REBUILD, List.of(database.client())).run());
      } else {
        database.execute(REBUILD);
        assertEndedOrWhole(scan, () -> {});
      }
    }
  }

  /**
   * A build waits for old snapshots in the order of their backends. A new server hands those out
   * upwards or downwards, by its version, so each build has some on both sides of the scan.
   */
  @Test
  void aRebuildEndsTheScanOrLeavesItEveryValueThoughItWaitsBehindAHarmlessBuild() {
    try (TestDatabase database = new TestDatabase(server)) {
      List<Client> beforeBuild = new ArrayList<>(List.of(database.client()));
      List<Client> beforeRebuild = new ArrayList<>(List.of(database.client()));
      Snapshot scan = scanOfReplacedValues(database);
      for (int i = 0; i < 5; i++) {
        beforeBuild.add(database.client());
        beforeRebuild.add(database.client());
      }
      Runnable finishBuild = holdUp(database, BUILD, beforeBuild);
      Runnable finishRebuild = holdUp(database, REBUILD, beforeRebuild);

      assertEndedOrWhole(
          scan,
          () -> {
            finishBuild.run();
            finishRebuild.run();
          });
    }
  }

  /** Starts a build behind these clients. The result lets it go on until its index is in use. */
  private static Runnable holdUp(TestDatabase database, String build, List<Client> holders) {
    holders.forEach(holder -> holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1"));
    Client builder = database.client();
    var _ =
        CompletableFuture.runAsync(
            () -> builder.execute(build), task -> Thread.ofPlatform().daemon().start(task));
    database.await(
        "count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND query = '%s'"
            .formatted(build));
    return () -> {
      holders.forEach(holder -> holder.execute("COMMIT"));
      database.await(
          "count(*) = 0 FROM pg_stat_progress_create_index JOIN pg_stat_activity USING (pid)"
              + " WHERE phase NOT LIKE 'waiting for readers%%' AND query = '%s'".formatted(build));
    };
  }

  /** It follows a scan that a build has ended, so it lets harmless builds pass. */
  private Snapshot scanOfReplacedValues(TestDatabase database) {
    database.execute(
        "CREATE ROLE reader LOGIN",
        "CREATE TABLE other (id int)",
        "CREATE TABLE t (body text)",
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL",
        "INSERT INTO t SELECT repeat(g::text, 3000) FROM generate_series(0, 499) g");
    Source source =
        database.source(server.url(database.name).replace("postgres@", "reader@"), database.name);
    database.execute(source.admin().setUpScript());
    Shape shape = database.capture("t");
    database.execute("SET lock_timeout = '10s'");
    try (Snapshot lost = database.closeLater(source.connect("node")).snapshot(shape)) {
      lost.share();
      database.execute(BUILD);
    }
    Snapshot scan = database.closeLater(source.connect("node")).snapshot(shape);
    scan.share();
    database.execute("UPDATE t SET body = 'y'");
    return scan;
  }

  private static void assertEndedOrWhole(Snapshot scan, Runnable afterFirstRow) {
    List<String> values = new ArrayList<>();
    try {
      scan.readPiece(
          1,
          0,
          1,
          image -> {
            values.add(requireNonNull(Image.cell(image, 0)).text());
            if (values.size() == 1) {
              afterFirstRow.run();
            }
          });
      assertThat(values.size()).isEqualTo(500);
    } catch (SourceException e) {
      assertThat(e).hasMessageNotContaining("chunk");
    }
    for (int row = 0; row < values.size(); row++) {
      assertThat(values.get(row)).isEqualTo(Integer.toString(row).repeat(3000));
    }
  }
}
