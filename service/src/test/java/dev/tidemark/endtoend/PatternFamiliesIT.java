package dev.tidemark.endtoend;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * As {@link FamiliesIT}, but a pattern of their names gives partitions their topic, and keys have
 * schemas.
 */
class PatternFamiliesIT {
  private static Rig rig;
  private static RootSinks sinks;
  private static PostgresServer server;

  @BeforeAll
  static void start() {
    List<String> roots = List.of("scans", "late", "switched");
    var builder =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("shards", 4)
            .set("output.format", "debezium")
            .set("output.debezium_schemas", true)
            .set("tables.\"public.switched_*\".format", "json");
    roots.forEach(
        root -> builder.set("tables.\"public.%s_*\".topic".formatted(root), "rig.public." + root));
    rig = builder.build();
    sinks = new RootSinks(rig);
    server = ((TestPostgres) rig.source()).server();
    rig.startNodes();
    sinks.awaitLive();
    for (String root : roots) {
      server.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
          CREATE TABLE %1$s_a PARTITION OF %1$s FOR VALUES IN (1, 2);
          CREATE TABLE %1$s_rest PARTITION OF %1$s DEFAULT;
          INSERT INTO %1$s VALUES (1, 'old'), (2, 'old'), (3, 'old')
          """
              .formatted(root));
    }
    sinks.awaitLive();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aDetachedTableLeavesTheTopicAndItsSuccessorsKeysAlone() {
    server.execute(
        "ALTER TABLE scans DETACH PARTITION scans_a",
        "CREATE TABLE scans_b PARTITION OF scans FOR VALUES IN (1, 2)",
        "INSERT INTO scans VALUES (1, 'new'), (2, 'new')");
    sinks.awaitLive();
    server.execute("DELETE FROM scans_a WHERE id = 1");
    sinks.assertHas("scans_a", "2old");

    server.execute("DROP TABLE scans_a");

    sinks.assertHas("scans", "1new", "2new", "3old");
  }

  @Test
  void aTableThatIsFilledFirstEntersTheTopicOnlyWhenItIsAttached() {
    server.execute(
        "CREATE TABLE late_b (LIKE late INCLUDING ALL); INSERT INTO late_b VALUES (1, 'b')");
    sinks.assertHas("late", "1old", "2old", "3old");

    server.execute("DROP TABLE late_a");
    sinks.awaitLive();
    server.execute("ALTER TABLE late ATTACH PARTITION late_b FOR VALUES IN (1)");

    sinks.assertHas("late", "1b", "3old");
    sinks.assertHas("late_b");
  }

  @Test
  void keysPassBetweenPartitionsThatWereSwitchedToDebezium() {
    rig.set("tables.\"public.switched_*\".format", "debezium");
    rig.restartNodesInTurn();
    sinks.assertHas("switched", "1old", "2old", "3old");

    server.execute("DROP TABLE switched_a; INSERT INTO switched VALUES (1, 'new')");

    sinks.assertHas("switched", "1new", "3old");
  }
}
