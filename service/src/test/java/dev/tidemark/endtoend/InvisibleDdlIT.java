package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A commit that waits for a synchronous standby is in the log, and not yet in the catalog. */
class InvisibleDdlIT {
  private static final String WAITING = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @Test
  void theCoordinatorActsOnNoOlderDefinitionThanTheLogHas() {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .postgresSettings("synchronous_standby_names = 'absent'", "synchronous_commit = local")
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t REPLICA IDENTITY FULL",
          "CREATE TABLE p (n int) PARTITION BY LIST (n)");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      long generation = lane(rig, "t").generation();

      CompletableFuture<Void> migration =
          CompletableFuture.runAsync(() ->
              server.execute(
                  "SET synchronous_commit = on",
                  "ALTER TABLE t ADD note text; CREATE TABLE p_1 PARTITION OF p DEFAULT"));
      Programs.await("the commit waits", () -> server.query("SELECT 1" + WAITING) != null);
      rig.watch().awaitCaughtUp();
      Programs.sleep(Duration.ofSeconds(5));

      assertThat(lane(rig, "p_1").state()).isNotEqualTo(TableState.RETIRED);
      server.execute("SELECT pg_cancel_backend(pid)" + WAITING);
      migration.join();
      server.execute("INSERT INTO t VALUES (2); INSERT INTO p VALUES (2)");
      rig.run("status", "--wait-live=120").succeeded();

      assertThat(lane(rig, "t").generation()).isEqualTo(generation);
      assertThat(List.of(lane(rig, "t"), lane(rig, "p_1"))).allMatch(lane -> lane.gap() == null);
    }
  }

  private static LaneProgress lane(Rig rig, String table) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals(table))
        .findFirst()
        .orElseThrow();
  }
}
