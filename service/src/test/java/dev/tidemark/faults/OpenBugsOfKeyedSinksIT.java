package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** DDL after which a sink that goes by Kafka key must still equal the source. */
class OpenBugsOfKeyedSinksIT {
  private static Rig rig;
  private static PostgresServer source;

  /** Three tables change while the pipeline is stopped for a lost history. */
  @BeforeAll
  static void start() {
    rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .set("shards", 1)
            .set("output.format", "debezium")
            .set("output.topic", "rig.{root}")
            .set("tables.\"public.scans_*\".topic", "rig.public.scans")
            .build();
    source = ((TestPostgres) rig.source()).server();
    rig.startNodes();
    awaitLive();
    source.execute(
        "CREATE TABLE rekeyed (id int PRIMARY KEY, note text)",
        "INSERT INTO rekeyed VALUES (1, 'one'), (2, 'two')",
        "CREATE TABLE reused (id int PRIMARY KEY, note text)",
        "INSERT INTO reused VALUES (1, 'old')");
    for (String root : List.of("ghosts", "scans")) {
      source.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
          CREATE TABLE %1$s_a PARTITION OF %1$s FOR VALUES IN (1);
          CREATE TABLE %1$s_b PARTITION OF %1$s FOR VALUES IN (2);
          INSERT INTO %1$s VALUES (1, 'old'), (2, 'old')
          """
              .formatted(root));
    }
    awaitLive();
    rig.killNodes();
    new TopicAccess(rig).delete("rig._catalog");
    source.execute(
        "ALTER TABLE ghosts DETACH PARTITION ghosts_a",
        "ALTER TABLE rekeyed DROP CONSTRAINT rekeyed_pkey, ADD PRIMARY KEY (id, note)",
        "DROP TABLE reused");
    rig.startNodes();
    Recovery.beginNewEpoch(rig, "Kafka");
    awaitLive();
    rig.run("verify").succeeded();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aPartitionThatWasDetachedInALostHistoryLeavesItsRootsTopic() {
    assertThat(sink("ghosts")).containsExactly("2 old");
  }

  @Test
  void aTableThatGotAnotherKeyInALostHistoryLosesItsOldKeys() {
    assertThat(sink("rekeyed")).containsExactlyInAnyOrder("1 one", "2 two");
  }

  @Test
  void theNamesakeOfATableThatWasDroppedInALostHistoryHasOnlyItsOwnRows() {
    source.execute(
        "CREATE TABLE reused (id int PRIMARY KEY, note text)",
        "INSERT INTO reused VALUES (2, 'new')");
    awaitLive();
    assertThat(sink("reused")).containsExactly("2 new");
  }

  @Test
  void aDetachedPartitionWhoseTopicAPatternGivesDeletesNoOthersKeys() {
    source.execute(
        "ALTER TABLE scans DETACH PARTITION scans_a",
        "CREATE TABLE scans_c PARTITION OF scans FOR VALUES IN (1)",
        "INSERT INTO scans VALUES (1, 'new')");
    awaitLive();
    source.execute("DROP TABLE scans_a");
    awaitLive();
    assertThat(sink("scans")).containsExactlyInAnyOrder("1 new", "2 old");
  }

  private static void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  /** With one shard, a topic's records have one order. */
  private static Collection<String> sink(String table) {
    Map<String, String> rows = new HashMap<>();
    new TopicAccess(rig)
        .forEachRecord(
            "rig.public." + table,
            record -> {
              JsonNode after = JsonMapper.shared().readTree(record.value()).path("after");
              rows.compute(
                  record.key(),
                  (_, _) ->
                      after.isObject()
                          ? after.get("id") + " " + after.get("note").asString()
                          : null);
            });
    return rows.values();
  }
}
