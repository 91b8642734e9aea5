package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestMirror;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Consumers of all tables, while tables come and go. */
class NewTablesIT {
  private static final Table SCANS = new Table("scans", RowShape.SCAN, Layout.KEYED, 1_000, 1);

  private PostgresServer server;
  private long rows;

  @Test
  void anExactCutLacksNoNewTableAndAwaitsNoDroppedOne() {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).tables(SCANS).nodes(1).build()) {
      server = ((TestPostgres) rig.source()).server();
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();
      try (Subscription all =
          Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap())).open()) {
        awaitExactCut(all);
        for (int move = 0; move < 3; move++) {
          server.execute(
              """
              BEGIN;
              CREATE TABLE moved_%1$d (LIKE scans);
              ALTER TABLE moved_%1$d REPLICA IDENTITY FULL;
              WITH gone AS (DELETE FROM scans WHERE id %% 10 = %1$d RETURNING *)
                INSERT INTO moved_%1$d SELECT * FROM gone;
              COMMIT
              """
                  .formatted(move));
          awaitExactCut(all);
        }
      }
      assertTheMirrorForgetsADroppedTable(rig);
    }
  }

  /** No row comes or goes, so every exact cut on the way must have them all. */
  private void awaitExactCut(Subscription all) {
    long now = sourcePos();
    Programs.await(
        "an exact cut",
        () -> {
          Batch batch = all.poll(Duration.ofSeconds(1));
          for (Change change : batch.changes()) {
            rows += change.op() == Change.Op.DELETE ? -change.count() : change.count();
          }
          Optional<Cut> exact = batch.cut().filter(Cut::isExact);
          exact.ifPresent(cut -> assertThat(rows).as("rows at %s", cut).isEqualTo(1_000));
          return exact.filter(cut -> cut.pos() >= now).isPresent();
        });
  }

  private void assertTheMirrorForgetsADroppedTable(Rig rig) {
    String whole = "SELECT count(*) FROM tidemark_mirror.tables HAVING bool_and(exact)";
    try (TestMirror mirror = new TestMirror(rig, "mirror")) {
      mirror.start();
      mirror.await(whole, "4");
      server.execute("DROP TABLE moved_0");
      mirror.await(whole, "3");
    }
  }

  private long sourcePos() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }
}
