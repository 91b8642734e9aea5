package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A key passes between partitions that share a debezium topic, and a sink goes by that key. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedKeysIT {
  private static Rig rig;
  private static PostgresServer server;

  @BeforeAll
  static void start() {
    rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("output.format", "debezium")
            .set("output.topic", "rig.{root}")
            .set("output.debezium_schemas", true)
            .set("output.tombstones", true)
            .set("tables.\"public.merged_*\".partitions", 2)
            .set("tables.\"public.scans_*\".topic", "rig.public.scans")
            .set("tables.\"public.mixed_*\".topic", "rig.public.mixed")
            .set("tables.\"public.late_*\".topic", "rig.public.late")
            .set("tables.\"public.rebuilt_*\".topic", "rig.public.rebuilt")
            .set("tables.\"public.filled_*\".topic", "rig.public.filled")
            .set("tables.\"public.named*\".topic", "rig.public.named")
            .set("tables.\"public.slow_*\".topic", "rig.public.slow")
            .set("tables.\"public.job_*\".topic", "rig.public.job")
            .set("tables.\"yard.*\".topic", "rig.{schema}")
            .build();
    server = ((TestPostgres) rig.source()).server();
    for (String root : List.of("moved", "merged", "merged_back", "emptied", "renamed")) {
      server.execute(
          "CREATE TABLE %s (id int, depot text) PARTITION BY LIST (depot)".formatted(root));
      for (String depot : List.of("a", "b")) {
        server.execute(
            """
            CREATE TABLE %1$s_%2$s PARTITION OF %1$s (PRIMARY KEY (id)) FOR VALUES IN ('%2$s');
            ALTER TABLE %1$s_%2$s REPLICA IDENTITY FULL
            """
                .formatted(root, depot));
      }
      server.execute("INSERT INTO " + root + " VALUES (1, 'a'), (2, 'a'), (3, 'a'), (4, 'b')");
    }
    rig.startNodes();
    awaitLive();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void aRowThatMovesSurvivesWhateverElseItsTransactionWrites() {
    server.execute(
        "INSERT INTO moved VALUES (5, 'b'); UPDATE moved SET depot = 'b' WHERE id = 1",
        "UPDATE moved SET depot = 'b' WHERE id = 2; INSERT INTO moved VALUES (6, 'b')");

    assertSinkHas("moved", "1b", "2b", "3a", "4b", "5b", "6b");
  }

  @Test
  void rowsThatWerePutIntoAnotherPartitionSurviveTheDropOfTheFirst() {
    server.execute("INSERT INTO merged SELECT id, 'b' FROM merged_a WHERE id < 3");
    server.execute("ALTER TABLE merged DETACH PARTITION merged_a", "DROP TABLE merged_a");

    assertSinkHas("merged", "1b", "2b", "4b");
  }

  @Test
  void soTheyDoItsTruncation() {
    server.execute("INSERT INTO emptied SELECT id, 'b' FROM emptied_a; TRUNCATE emptied_a");

    assertSinkHas("emptied", "1b", "2b", "3b", "4b");
  }

  @Test
  void aPartitionsRowsSurviveItsRenaming() {
    // The rows of the old name are then deleted after those of the new one have been copied.
    rig.run("pause", "public.renamed_a").succeeded();
    server.execute("ALTER TABLE renamed_a RENAME TO renamed_c");
    rig.watch().await("it is copied", () -> records("renamed").size() == 7);
    rig.run("resume").succeeded();

    assertSinkHas("renamed", "1a", "2a", "3a", "4b");
  }

  @Test
  void aKeyThatANewPartitionHasTakenSurvivesTheDropOfTheDetachedOne() {
    replaceAPartition("swapped");
    server.execute("DROP TABLE swapped_old");

    assertSinkHas("swapped", "1b", "3b");
  }

  @Test
  void aDetachedPartitionsRowsDoNotOverwriteItsSuccessors() {
    replaceAPartition("kept");
    // A repair's delete of a key that the detached table holds too.
    server.execute("TRUNCATE kept_new; INSERT INTO kept VALUES (1, 'b')");

    assertSinkHas("kept", "1b", "2a");
  }

  @Test
  void aPlainTableAndAPartitionWithEqualKeysLeaveEachOtherAlone() {
    server.execute(
        """
        CREATE TABLE mixed (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE mixed_1 PARTITION OF mixed FOR VALUES IN (1); ALTER TABLE mixed_1 REPLICA IDENTITY FULL;
        CREATE TABLE mixed_2 PARTITION OF mixed FOR VALUES IN (2); ALTER TABLE mixed_2 REPLICA IDENTITY FULL;
        INSERT INTO mixed VALUES (1, 'a'), (2, 'a')
        """);
    awaitLive();
    server.execute(
        """
        CREATE TABLE mixed_plain (LIKE mixed INCLUDING ALL); ALTER TABLE mixed_plain REPLICA IDENTITY FULL;
        CREATE TABLE mixed_other (id int PRIMARY KEY, note text); ALTER TABLE mixed_other REPLICA IDENTITY FULL;
        INSERT INTO mixed_plain TABLE mixed; INSERT INTO mixed_other TABLE mixed
        """);
    awaitLive();
    server.execute("DROP TABLE mixed_1");
    awaitLive();
    server.execute("DROP TABLE mixed_other");
    awaitLive();

    assertThat(records("mixed"))
        .map(record -> record.get("op").asString())
        .contains("d")
        .doesNotContain("u");

    // With the partitions' columns, it may have been one of them.
    server.execute("DROP TABLE mixed_plain");

    assertSinkHas("mixed", "2a");
  }

  @Test
  void aKeyThatAnAttachedTableHasTakenSurvivesTheDropOfTheDetachedOne() {
    server.execute(
        """
        CREATE TABLE scans (id int, depot text, PRIMARY KEY (id)) PARTITION BY LIST (id);
        CREATE TABLE scans_old PARTITION OF scans DEFAULT;
        ALTER TABLE scans_old REPLICA IDENTITY FULL; INSERT INTO scans VALUES (1, 'a'), (2, 'a')
        """);
    awaitLive();
    server.execute(
        """
        ALTER TABLE scans DETACH PARTITION scans_old;
        CREATE TABLE scans_new (LIKE scans INCLUDING ALL); ALTER TABLE scans_new REPLICA IDENTITY FULL;
        INSERT INTO scans_new VALUES (1, 'b'); ALTER TABLE scans ATTACH PARTITION scans_new DEFAULT
        """);
    awaitLive();
    server.execute("DROP TABLE scans_old");

    assertSinkHas("scans", "1b");
  }

  @Test
  void aRowThatLeavesAndReturnsDuringARepairSurvives() {
    rig.run("pause", "public.merged_back_a").succeeded();
    rig.run("resnapshot", "public.merged_back_a").succeeded();
    server.execute(
        "UPDATE merged_back SET depot = 'b' WHERE id < 3",
        "UPDATE merged_back SET depot = 'a' WHERE id < 3");
    rig.run("resume").succeeded();

    assertSinkHas("merged_back", "1a", "2a", "3a", "4b");
  }

  @Test
  void aKeySurvivesTheDropOfAPartitionThatWasAttachedLater() {
    server.execute(
        """
        CREATE TABLE late (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE late_old (LIKE late INCLUDING ALL); ALTER TABLE late_old REPLICA IDENTITY FULL;
        INSERT INTO late_old VALUES (1, 'a')
        """);
    awaitLive();
    server.execute(
        "ALTER TABLE late ATTACH PARTITION late_old DEFAULT",
        """
        ALTER TABLE late DETACH PARTITION late_old;
        CREATE TABLE late_new PARTITION OF late DEFAULT; ALTER TABLE late_new REPLICA IDENTITY FULL;
        INSERT INTO late VALUES (1, 'b')
        """);
    awaitLive();
    server.execute("DROP TABLE late_old");

    assertSinkHas("late", "1b");
  }

  @Test
  void anArchivedPartitionsRowsDoNotOverwriteItsSuccessors() {
    replaceAPartition("archived");
    server.execute(
        "CREATE TABLE archive (LIKE archived INCLUDING ALL) PARTITION BY LIST (id)",
        "ALTER TABLE archive ATTACH PARTITION archived_old DEFAULT",
        "TRUNCATE archived_new; INSERT INTO archived VALUES (1, 'b')");

    assertSinkHas("archived", "1b", "2a");
  }

  @Test
  void aKeySurvivesTheDropOfAPartitionThatWasRenamedAside() {
    server.execute(
        """
        CREATE TABLE rebuilt (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE rebuilt_a PARTITION OF rebuilt DEFAULT; INSERT INTO rebuilt VALUES (1, 'a');
        ALTER TABLE rebuilt_a REPLICA IDENTITY FULL
        """);
    awaitLive();
    server.execute(
        """
        ALTER TABLE rebuilt DETACH PARTITION rebuilt_a; ALTER TABLE rebuilt_a RENAME TO rebuilt_old;
        CREATE TABLE rebuilt_b PARTITION OF rebuilt DEFAULT; INSERT INTO rebuilt VALUES (1, 'b');
        ALTER TABLE rebuilt_b REPLICA IDENTITY FULL
        """);
    awaitLive();
    server.execute("DROP TABLE rebuilt_old");

    assertSinkHas("rebuilt", "1b");
  }

  @Test
  void aRowSurvivesItsMoveBetweenTablesThatWereBothAttachedLater() {
    server.execute("CREATE TABLE filled (id int, depot text) PARTITION BY LIST (depot)");
    for (String depot : List.of("a", "b")) {
      server.execute(
          "CREATE TABLE filled_%1$s (id int PRIMARY KEY, depot text); ALTER TABLE filled_%1$s REPLICA IDENTITY FULL"
              .formatted(depot));
    }
    server.execute("INSERT INTO filled_a VALUES (1, 'a'); INSERT INTO filled_b VALUES (2, 'b')");
    awaitLive();

    server.execute(
        "ALTER TABLE filled ATTACH PARTITION filled_a FOR VALUES IN ('a')",
        "ALTER TABLE filled ATTACH PARTITION filled_b FOR VALUES IN ('b')",
        "UPDATE filled SET depot = 'b' WHERE id = 1; INSERT INTO filled VALUES (3, 'b')",
        "UPDATE filled SET depot = 'a' WHERE id = 2; INSERT INTO filled VALUES (4, 'a')");

    assertSinkHas("filled", "1b", "2a", "3b", "4a");
  }

  @Test
  void aKeySurvivesTheDropOfAPartitionWhoseRootWasRenamed() {
    server.execute(
        """
        CREATE TABLE named (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE named_a PARTITION OF named DEFAULT; INSERT INTO named VALUES (1, 'a');
        ALTER TABLE named_a REPLICA IDENTITY FULL
        """);
    awaitLive();
    server.execute(
        """
        ALTER TABLE named RENAME TO named_anew; ALTER TABLE named_anew DETACH PARTITION named_a;
        CREATE TABLE named_b PARTITION OF named_anew DEFAULT; INSERT INTO named_b VALUES (1, 'b');
        ALTER TABLE named_b REPLICA IDENTITY FULL
        """);
    awaitLive();

    server.execute("DROP TABLE named_a");

    assertSinkHas("named", "1b");
  }

  @Test
  void anArchivedTableThatWasAttachedLaterRestatesNothing() {
    String table =
        "CREATE TABLE job_%1$s (LIKE job INCLUDING ALL); ALTER TABLE job_%1$s REPLICA IDENTITY FULL; INSERT INTO job_%1$s VALUES %2$s";
    server.execute(
        "CREATE TABLE job (id int PRIMARY KEY, depot text) PARTITION BY LIST (id)",
        "CREATE TABLE old_jobs (LIKE job INCLUDING ALL) PARTITION BY LIST (id)");
    for (String sql :
        List.of(
            table.formatted(1, "(1, 'a'), (2, 'a')"),
            "ALTER TABLE old_jobs ATTACH PARTITION job_1 DEFAULT",
            table.formatted(2, "(1, 'b'), (2, 'b')"),
            "DELETE FROM job_2 WHERE id = 1",
            table.formatted(3, "(2, 'c')"))) {
      server.execute(sql);
      awaitLive();
    }

    server.execute("DROP TABLE job_2; ALTER TABLE job ATTACH PARTITION job_3 DEFAULT");

    assertSinkHas("job", "2c");
  }

  @Test
  void aRowSurvivesAMoveThatRewritesItsNumericKey() {
    server.execute(
        """
        CREATE TABLE rated (id numeric, depot text) PARTITION BY LIST (depot);
        CREATE TABLE rated_a PARTITION OF rated (PRIMARY KEY (id)) FOR VALUES IN ('a');
        CREATE TABLE rated_b PARTITION OF rated (PRIMARY KEY (id)) FOR VALUES IN ('b');
        INSERT INTO rated VALUES (1.5, 'a')
        """);
    awaitLive();

    server.execute("UPDATE rated SET id = 1.50, depot = 'b'; INSERT INTO rated VALUES (2, 'b')");
    awaitLive();

    assertThat(records("rated"))
        .filteredOn(record -> !record.at("/after/id/scale").asString().equals("0"))
        .last()
        .returns("b", record -> record.at("/after/depot").asString());
  }

  @Test
  void aNewPartitionJoinsItsSiblingsInASchemasTopicThoughTheirRootWasRenamed() {
    server.execute(
        """
        CREATE SCHEMA yard; CREATE TABLE yard.t0 (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE yard.p0 PARTITION OF yard.t0 FOR VALUES IN (0)
        """);
    for (int step = 1; step < 5; step++) {
      awaitLive();
      server.execute(
          "ALTER TABLE yard.t%d RENAME TO t%2$d; CREATE TABLE yard.p%2$d PARTITION OF yard.t%2$d FOR VALUES IN (%2$d)"
              .formatted(step - 1, step));
    }
    awaitLive();

    assertThat(rig.watch().shards())
        .flatMap(ShardProgress::lanes)
        .filteredOn(lane -> lane.placement().topic().equals("rig.yard"))
        .hasSize(5)
        .map(lane -> lane.placement().shards())
        .satisfies(shards -> assertThat(Set.copyOf(shards)).hasSize(1));
  }

  @Test
  @KnownIssue("an attach leads to no key check")
  void aKeySurvivesADropThatPrecedesTheAttachOfItsNewPartition() {
    server.execute(
        """
        CREATE TABLE slow (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE slow_a PARTITION OF slow DEFAULT; INSERT INTO slow VALUES (1, 'a');
        CREATE TABLE slow_b (LIKE slow INCLUDING ALL); INSERT INTO slow_b VALUES (1, 'b');
        ALTER TABLE slow_a REPLICA IDENTITY FULL; ALTER TABLE slow_b REPLICA IDENTITY FULL
        """);
    awaitLive();
    server.execute("DROP TABLE slow_a");
    awaitLive();

    server.execute("ALTER TABLE slow ATTACH PARTITION slow_b DEFAULT");

    assertSinkHas("slow", "1b");
  }

  /** Comes last, as it leaves a topic that {@code verify} finds fault with. */
  @Test
  @Order(Integer.MAX_VALUE)
  @KnownIssue("the key check knows a partition's keys only from its records")
  void aKeyWhoseRecordHasExpiredSurvivesTheDropOfASibling() {
    server.execute(
        """
        CREATE TABLE aged (id int, depot text) PARTITION BY LIST (depot);
        CREATE TABLE aged_a PARTITION OF aged (PRIMARY KEY (id)) FOR VALUES IN ('a');
        CREATE TABLE aged_b PARTITION OF aged (PRIMARY KEY (id)) FOR VALUES IN ('b');
        ALTER TABLE aged_a REPLICA IDENTITY FULL; ALTER TABLE aged_b REPLICA IDENTITY FULL;
        INSERT INTO aged VALUES (1, 'a')
        """);
    awaitLive();
    new TopicAccess(rig).empty("rig.public.aged");
    server.execute("INSERT INTO aged VALUES (1, 'b')", "DROP TABLE aged_b");
    awaitLive();

    assertThat(records("aged").getLast().get("op").asString()).isNotEqualTo("d");
  }

  /** The old partition, now detached, has the keys 1 to 3, and the new one has 1 and 3. */
  private static void replaceAPartition(String root) {
    server.execute(
        """
        CREATE TABLE %1$s (id int PRIMARY KEY, depot text) PARTITION BY LIST (id);
        CREATE TABLE %1$s_old PARTITION OF %1$s DEFAULT; ALTER TABLE %1$s_old REPLICA IDENTITY FULL;
        INSERT INTO %1$s VALUES (1, 'a'), (2, 'a'), (3, 'a')
        """
            .formatted(root));
    awaitLive();
    server.execute(
        """
        ALTER TABLE %1$s DETACH PARTITION %1$s_old;
        CREATE TABLE %1$s_new PARTITION OF %1$s DEFAULT; ALTER TABLE %1$s_new REPLICA IDENTITY FULL;
        INSERT INTO %1$s VALUES (1, 'b'), (3, 'b')
        """
            .formatted(root));
    awaitLive();
  }

  private static void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static void assertSinkHas(String root, String... rows) {
    awaitLive();
    Map<Integer, String> sink = new HashMap<>();
    for (JsonNode record : records(root)) {
      JsonNode after = record.get("after");
      if (after.isNull()) {
        sink.remove(record.at("/before/id").asInt());
      } else {
        sink.put(after.get("id").asInt(), after.get("id") + after.path("depot").asString());
      }
    }
    assertThat(sink.values()).containsExactlyInAnyOrder(rows);
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  /** Without the tombstones. */
  private static List<JsonNode> records(String root) {
    List<JsonNode> records = new ArrayList<>();
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      for (int partition = 0; partition < rig.config().shards(); partition++) {
        Observe.committed(pipeline, "rig.public." + root, partition).stream()
            .filter(record -> record.value() != null)
            .map(record -> JsonMapper.shared().readTree(new String(record.value(), UTF_8)))
            .forEach(value -> records.add(value.get("payload")));
      }
    }
    return records;
  }
}
