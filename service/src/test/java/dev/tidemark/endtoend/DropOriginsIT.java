package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Tables go while no node runs, and the records that take their rows back say why. */
class DropOriginsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.topic", "rig.{root}")
          .set("tables.\"public.keyed_*\".format", "debezium")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void theOriginTellsADropFromARenameAndFromRowsThatMayBeStale() {
    for (String kind : List.of("json", "keyed")) {
      List.of("live", "renamed", "rewritten", "failed").forEach(name -> create(kind + "_" + name));
    }
    copyAndStop();

    for (String kind : List.of("json", "keyed")) {
      server.execute(
          """
          INSERT INTO %1$s_live VALUES (2);
          ALTER TABLE %1$s_renamed RENAME TO %1$s_other;
          ALTER TABLE %1$s_rewritten ALTER id TYPE bigint;
          ALTER TABLE %1$s_failed REPLICA IDENTITY DEFAULT
          """
              .formatted(kind),
          "DROP TABLE %1$s_live, %1$s_rewritten, %1$s_failed".formatted(kind));
    }
    startAndVerify();

    assertThat(records("json_live")).containsExactly("read", "insert", "truncate dropped");
    assertThat(records("json_renamed")).containsExactly("read", "truncate recopy");
    assertThat(records("json_rewritten")).containsExactly("read", "truncate incomplete");
    assertThat(records("json_failed")).containsExactly("read", "truncate incomplete");
    assertThat(records("keyed_live")).containsExactly("r", "c", "d dropped", "d dropped");
    assertThat(records("keyed_renamed")).containsExactly("r", "d recopy");
    assertThat(records("keyed_rewritten")).containsExactly("r", "d incomplete");
    assertThat(records("keyed_failed")).containsExactly("r", "d incomplete");
  }

  @Test
  void aDetachCountsAsADropWhateverFollowsItAndAnAttachAsANewCopy() {
    for (String kind : List.of("json", "keyed")) {
      server.execute(
          "CREATE TABLE %s_root (id int PRIMARY KEY) PARTITION BY LIST (id)".formatted(kind));
      create(kind + "_new");
      for (int id = 2; id <= 4; id++) {
        server.execute(
            """
            CREATE TABLE %1$s_%2$d PARTITION OF %1$s_root FOR VALUES IN (%2$d);
            ALTER TABLE %1$s_%2$d REPLICA IDENTITY FULL;
            INSERT INTO %1$s_root VALUES (%2$d)
            """
                .formatted(kind, id));
      }
    }
    copyAndStop();

    for (String kind : List.of("json", "keyed")) {
      server.execute(
          """
          ALTER TABLE %1$s_root DETACH PARTITION %1$s_2; DELETE FROM %1$s_2;
          ALTER TABLE %1$s_root DETACH PARTITION %1$s_3; TRUNCATE %1$s_3; DROP TABLE %1$s_3;
          ALTER TABLE %1$s_root DETACH PARTITION %1$s_4; ALTER TABLE %1$s_4 RENAME TO %1$s_old;
          ALTER TABLE %1$s_root ATTACH PARTITION %1$s_new FOR VALUES IN (1)
          """
              .formatted(kind));
    }
    startAndVerify();

    assertThat(records("json_root")).filteredOn("truncate dropped"::equals).hasSize(3);
    assertThat(records("keyed_root"))
        .containsExactlyInAnyOrder("r", "r", "r", "d dropped", "d dropped", "d dropped", "r");
    assertThat(records("json_new")).containsExactly("read", "truncate recopy");
    assertThat(records("keyed_new")).containsExactly("r", "d recopy");
  }

  @Test
  void anIgnoredDropEmitsNothingEvenJustAfterATruncateButARenameDoes() {
    rig.set("tables.\"public.keyed_*\".on_drop", "ignore");
    rig.set("source.on_schema_change", "copy");
    List.of("keyed_live", "keyed_failed", "keyed_truncated", "keyed_renamed").forEach(this::create);
    copyAndStop();

    server.execute(
        "ALTER TABLE keyed_failed REPLICA IDENTITY DEFAULT",
        "ALTER TABLE keyed_renamed RENAME TO keyed_other",
        "TRUNCATE keyed_truncated",
        "DROP TABLE keyed_live, keyed_failed, keyed_truncated");
    startAndVerify();

    assertThat(records("keyed_live")).containsExactly("r");
    assertThat(records("keyed_failed")).containsExactly("r");
    assertThat(records("keyed_renamed")).containsExactly("r", "d recopy");
    assertThat(records("keyed_truncated")).containsExactly("r");
  }

  private void create(String table) {
    server.execute(
        "CREATE TABLE %1$s (id int PRIMARY KEY); ALTER TABLE %1$s REPLICA IDENTITY FULL"
            .formatted(table),
        "INSERT INTO %s VALUES (1)".formatted(table));
  }

  private void copyAndStop() {
    rig.startNodes();
    rig.run("status", "--wait-live", "150").succeeded();
    rig.nodes().getFirst().stop();
  }

  private void startAndVerify() {
    rig.startNodes();
    rig.run("status", "--wait-live", "150").succeeded();
    rig.run("verify").succeeded();
  }

  /** Each record's op, and its origin if it has one. */
  private List<String> records(String topic) {
    return new TopicAccess(rig)
        .read(Rig.NAME + ".public." + topic).stream().map(DropOriginsIT::describe).toList();
  }

  private static String describe(JsonNode record) {
    JsonNode origin =
        record.has("source") ? record.at("/source/tidemark_origin") : record.path("origin");
    return (record.get("op").asString() + " " + (origin.isString() ? origin.asString() : ""))
        .strip();
  }
}
