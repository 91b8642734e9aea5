package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A large table with no key and no index is copied page by page, while its rows move. */
class CopyByPageIT {
  private static final int ROWS = 200_000;
  private static final Table HEAP =
      new Table("heap", RowShape.SCAN, Layout.REPEATING_HEAP, ROWS, 1);

  @Test
  void theCopyGoesOnWhereItWasAfterAllNodesAndTheSourceHaveRestarted() {
    try (Rig rig = copying()) {
      awaitCopied(rig, ROWS / 5);
      long generation = lane(rig).generation();
      server(rig).execute("VACUUM heap");

      rig.killNodes();
      server(rig).restart();
      rig.startNodes();
      awaitCopied(rig, ROWS * 3 / 5);

      assertThat(lane(rig).generation()).isEqualTo(generation);
      assertThat(lane(rig).byPage()).isTrue();
      rig.assertExact();
    }
  }

  @Test
  void theCopyGoesOnAcrossANewColumnAndARewriteLeadsToARepair() {
    try (Rig rig = copying()) {
      awaitCopied(rig, ROWS / 10);
      long generation = lane(rig).generation();
      rig.checker().close();
      server(rig).execute("ALTER TABLE heap ADD note text");
      awaitCopied(rig, lane(rig).copiedRows() + ROWS / 10);
      assertThat(lane(rig).generation()).isEqualTo(generation);

      server(rig).execute("VACUUM FULL heap");

      rig.watch()
          .await("the table is repaired", () -> rig.watch().isIn(HEAP, TableState.REPAIRING));
      rig.run("status", "--wait-live", "170").succeeded();
      rig.run("verify").succeeded();
    }
  }

  @Test
  void everyWayOfWritingARowKeepsACopyAndARepairExactAndTheirSnapshotsShort() {
    try (Rig rig = copying()) {
      rig.checker().close();
      rig.stopLoad();
      server(rig).execute("ALTER TABLE heap ADD note text");
      writeInEveryWayUntilLive(rig);

      rig.run("resnapshot", "--all").succeeded();
      rig.watch().await("the repair runs", () -> rig.watch().isIn(HEAP, TableState.REPAIRING));
      writeInEveryWayUntilLive(rig);
    }
  }

  private static void writeInEveryWayUntilLive(Rig rig) {
    String somePage = "ctid >= '(%1$d,0)' AND ctid < '(%1$d,4)'";
    long pages = Long.parseLong(server(rig).query("SELECT pg_relation_size('heap') / 8192"));
    Set<Long> generations = new TreeSet<>();
    double oldestSeconds = 0;
    for (int turn = 0; !rig.watch().isIn(HEAP, TableState.LIVE); turn++) {
      String here = somePage.formatted(turn * 7919L % pages);
      String there = somePage.formatted(turn * 104_729L % pages);
      server(rig)
          .execute(
              "UPDATE heap SET note = note WHERE " + here,
              "INSERT INTO heap SELECT * FROM heap WHERE " + there,
              "BEGIN; SAVEPOINT s; DELETE FROM heap WHERE %s; ROLLBACK TO s; DELETE FROM heap WHERE %s; COMMIT"
                  .formatted(here, there),
              "UPDATE heap SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n) WHERE "
                  + here,
              "COPY (SELECT * FROM heap LIMIT 5) TO '%1$s'; COPY heap FROM '%1$s'"
                  .formatted(server(rig).dataDirectory().resolve("rows.txt")));
      oldestSeconds = Math.max(oldestSeconds, oldestSnapshotSeconds(rig));
      generations.add(lane(rig).byPage() ? lane(rig).generation() : 0);
    }

    assertThat(generations).filteredOn(generation -> generation != 0).hasSize(1);
    assertThat(oldestSeconds).isLessThan(15);
    rig.run("verify").succeeded();
  }

  private static Rig copying() {
    Rig rig =
        Rig.on(Kind.POSTGRES)
            .tables(HEAP)
            .nodes(2)
            .set("copy.chunk_mb", 0.25)
            .set("source.max_read_mb_s", 0.6)
            .build();
    rig.startLoad(500);
    rig.startNodes();
    awaitCopied(rig, 1);
    return rig;
  }

  private static void awaitCopied(Rig rig, long rows) {
    rig.watch().await(rows + " rows have been copied", () -> rig.watch().copiedRows(HEAP) >= rows);
  }

  private static double oldestSnapshotSeconds(Rig rig) {
    return Double.parseDouble(
        server(rig)
            .query(
                "SELECT coalesce(max(extract(epoch FROM now() - xact_start)), 0) FROM pg_stat_activity"
                    + " WHERE application_name ~ '^tidemark' AND backend_xmin IS NOT NULL"));
  }

  private static LaneProgress lane(Rig rig) {
    return rig.watch().lanes(HEAP).getFirst();
  }

  private static PostgresServer server(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
