package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real nodes read the three hard cases from a standby under writes, judged at every position. */
class StandbyCopyIT {
  @Test
  void copiesVerifiesAndRepairsWithoutReadingThePrimary() {
    run(
        0.05,
        0,
        (rig, standby) -> {
          rig.assertExact();
          rig.run("verify").succeeded();
          rig.run("resnapshot", "--all").succeeded();
          rig.assertExact();

          assertThat(standby.log())
              .contains("statement: COPY (", "pg_last_wal_receive_lsn() - '0/0', pg_last")
              .doesNotContain("TRANSACTION SNAPSHOT");
          assertThat(primary(rig).log()).doesNotContain("statement: COPY (");
        });
  }

  @Test
  @Tag("long")
  void staysExactWhileTheStandbyIsFrozenRestartedAndPromoted() {
    run(
        1,
        8,
        (rig, standby) -> {
          awaitRead(rig, standby);
          List<Long> processes = standby.processes();
          processes.forEach(pid -> Programs.signal(pid, "STOP"));
          try {
            awaitWarning(rig, "go to the primary");
          } finally {
            processes.forEach(pid -> Programs.signal(pid, "CONT"));
          }
          awaitRead(rig, standby);
          standby.crash();
          standby.resume();
          awaitRead(rig, standby);
          standby.promote();
          standby.execute("DELETE FROM hard_duplicates", "DELETE FROM hard_hot");
          rig.assertExact();
          rig.run("resnapshot", "hard_hot").succeeded();
          awaitWarning(rig, "no standby");
          rig.assertExact();
        });
  }

  private static void run(
      double scale, int megabytesPerSecond, BiConsumer<Rig, PostgresServer> course) {
    List<Table> tables = Tidewater.hardCases(scale);
    try (Rig rig =
            Rig.on(Kind.POSTGRES)
                .tables(tables)
                .nodes(2)
                .set("copy.chunk_mb", 0.5)
                .set("source.max_read_mb_s", megabytesPerSecond)
                .build();
        PostgresServer standby =
            primary(rig).startStandby("standby", "hot_standby_feedback = on")) {
      rig.set("source.replicas", List.of(standby.url()));
      rig.startLoad(1_000);
      for (PostgresServer server : List.of(primary(rig), standby)) {
        server.configure("log_statement = all");
        server.execute("SELECT pg_reload_conf()");
      }
      rig.startNodes();
      course.accept(rig, standby);
    }
  }

  /** Keeps a copy going, as the last one may have ended on the primary. */
  private static void awaitRead(Rig rig, PostgresServer standby) {
    String reading =
        "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY%' AND state = 'active'"
            + " AND xact_start > '"
            + standby.query("SELECT now()")
            + "'";
    rig.watch()
        .await(
            "the standby is being read",
            () -> {
              for (Table table : Tidewater.hardCases(1)) {
                if (rig.watch().isIn(table, TableState.LIVE)) {
                  rig.run("resnapshot", table.name()).succeeded();
                }
              }
              return standby.query(reading) != null;
            });
  }

  private static void awaitWarning(Rig rig, String text) {
    rig.watch()
        .await(
            "status says: " + text,
            () -> rig.run("status", "--json").json().get("warnings").toString().contains(text));
  }

  private static PostgresServer primary(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
