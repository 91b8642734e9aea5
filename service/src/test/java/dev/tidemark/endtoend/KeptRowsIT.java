package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Tables are dropped while no node runs, so that no start mark precedes the drop. */
class KeptRowsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("tables.\"public.scans_2\".format", "debezium")
          .set("tables.\"public.failed\".format", "debezium")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void aDropThatPrecedesTheStartMarkObeysTheNewSetting() {
    server.execute("CREATE TABLE scans (day int) PARTITION BY LIST (day)");
    for (int day = 1; day <= 3; day++) {
      create("scans_" + day, "PARTITION OF scans FOR VALUES IN (%d)".formatted(day), day);
    }
    create("failed", "(day int)", 1);
    create("plain", "(day int)", 1);
    rig.startNodes();
    awaitLive();
    rig.nodes().getFirst().stop();

    rig.set("tables.\"public.scans\".on_drop", "keep");
    rig.set("tables.\"public.failed\".on_drop", "keep");
    server.execute(
        "ALTER TABLE failed REPLICA IDENTITY DEFAULT",
        "DROP TABLE scans_1, scans_2, failed, plain");
    startAndAwaitOneTable();

    assertThat(ops("scans_1")).containsExactly("read");
    assertThat(ops("scans_2")).containsExactly("r");
    assertThat(ops("failed")).containsExactly("r");
    assertThat(ops("plain")).containsExactly("read", "truncate");
  }

  @Test
  void soDoesOneWhoseKeepHasBeenUndone() {
    for (String table : List.of("undone", "failed", "plain")) {
      create(table, "(day int)", 1);
      rig.set("tables.\"public.%s\".on_drop".formatted(table), "keep");
    }
    rig.startNodes();
    awaitLive();
    rig.nodes().getFirst().stop();

    rig.set("tables.\"public.undone\".on_drop", "delete");
    rig.set("tables.\"public.failed\".on_drop", "delete");
    server.execute("ALTER TABLE failed REPLICA IDENTITY DEFAULT", "DROP TABLE undone, failed");
    startAndAwaitOneTable();

    assertThat(ops("undone")).containsExactly("read", "truncate");
    assertThat(ops("failed")).containsExactly("r", "d");
  }

  @Test
  void keptRowsEqualTheirTableUnlessItsLastReportHasAnError() {
    server.execute("CREATE TABLE scans (day int) PARTITION BY LIST (day)");
    for (int day = 1; day <= 3; day++) {
      create("scans_" + day, "PARTITION OF scans FOR VALUES IN (%d)".formatted(day), day);
    }
    create("rewritten", "(day int)", 1);
    rig.set("tables.\"public.scans\".on_drop", "keep");
    rig.set("tables.\"public.rewritten\".on_drop", "keep");
    rig.startNodes();
    awaitLive();
    rig.nodes().getFirst().stop();

    create("scans_4", "PARTITION OF scans FOR VALUES IN (4)", 4);
    server.execute(
        "INSERT INTO scans VALUES (1)",
        "TRUNCATE scans_2",
        "ALTER TABLE rewritten ALTER day TYPE bigint",
        "INSERT INTO rewritten VALUES (2)",
        "DROP TABLE scans_1, scans_2, scans_4, rewritten");
    startAndAwaitOneTable();

    assertThat(ops("scans_1")).containsExactly("read", "insert");
    assertThat(ops("scans_2")).containsExactly("r", "d");
    assertThat(ops("rewritten")).containsExactly("read");
    assertThat(retiredWithAnError())
        .contains("public.scans_4", "public.rewritten")
        .doesNotContain("public.scans_1");
  }

  private void startAndAwaitOneTable() {
    rig.startNodes();
    awaitLive();
    rig.watch()
        .await(
            "only one table is left",
            () -> rig.watch().shards().stream().mapToInt(shard -> shard.lanes().size()).sum() == 1);
  }

  private List<String> retiredWithAnError() {
    return new TopicAccess(rig)
        .read(Rig.NAME + ".schemas").stream()
            .map(record -> record.at("/last_report/lanes/0"))
            .filter(lane -> lane.has("error"))
            .map(lane -> lane.get("table").asString())
            .toList();
  }

  private void create(String table, String definition, int day) {
    server.execute(
        "CREATE TABLE %s %s; ALTER TABLE %1$s REPLICA IDENTITY FULL".formatted(table, definition),
        "INSERT INTO %s VALUES (%d)".formatted(table, day));
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }

  private List<String> ops(String table) {
    return new TopicAccess(rig)
        .read(Rig.NAME + ".public." + table).stream()
            .map(record -> record.get("op").asString())
            .toList();
  }
}
