package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code verify} reads a large table in ranges of its index, each under a snapshot of its own. */
class VerifyInRangesIT {
  private static final int ROWS = 40_000;

  @Test
  void rowsThatMoveBetweenRangesAreExactAndLostRecordsAreCounted() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("copy.chunk_mb", 0.1).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      for (String table : List.of("keyed", "ties")) {
        server.execute(
            """
            CREATE TABLE %1$s (id int, note text);
            ALTER TABLE %1$s REPLICA IDENTITY FULL;
            INSERT INTO %1$s SELECT i, repeat('x', 100) FROM generate_series(1, %2$d) i
            """
                .formatted(table, ROWS));
      }
      server.execute(
          "ALTER TABLE keyed ADD PRIMARY KEY (id)",
          "UPDATE ties SET id = nullif(id / 4 % 1000, 7)",
          "CREATE INDEX ON ties (id)",
          "ANALYZE");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();

      long scans = indexScans(server);
      var verifying = CompletableFuture.supplyAsync(() -> rig.run("verify"));
      for (int turn = 0; !verifying.isDone(); turn++) {
        String here = "ctid >= '(%1$d,0)' AND ctid < '(%1$d,9)'".formatted(turn % 1300);
        server.execute(
            "UPDATE keyed SET id = -id WHERE " + here,
            "UPDATE ties SET id = coalesce(nullif(1000 - id, 500), 3) WHERE " + here,
            "INSERT INTO ties VALUES (NULL, 'new'), (%d, 'new')".formatted(turn));
      }
      assertThat(verifying.join().succeeded().out()).startsWith("Exact: 2 tables, ");
      rig.watch().await("the index has been read in ranges", () -> indexScans(server) > scans + 6);

      new TopicAccess(rig).empty(Rig.NAME + ".public.keyed");
      assertThat(rig.run("verify", "public.keyed").out()).contains("differs: 40,000 rows missing");
    }
  }

  private static long indexScans(PostgresServer server) {
    return Long.parseLong(
        server.query("SELECT idx_scan FROM pg_stat_user_tables WHERE relname = 'keyed'"));
  }
}
