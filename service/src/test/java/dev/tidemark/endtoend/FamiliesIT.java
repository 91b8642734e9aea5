package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Keys pass between partitions, and a sink that goes by Kafka key reads each root's topic. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FamiliesIT {
  private static Rig rig;
  private static RootSinks sinks;
  private static PostgresServer server;

  @BeforeAll
  static void start() {
    rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("output.format", "debezium")
            .set("output.topic", "rig.{root}")
            .set("output.tombstones", true)
            .set("tables.\"public.split*\".partitions", 2)
            .set("tables.\"public.ignored\".on_drop", "ignore")
            .set("tables.\"public.replaced\".on_drop", "ignore")
            .set("tables.\"public.moved*\".on_drop", "ignore")
            .set("tables.\"public.old\".on_drop", "ignore")
            .set("tables.\"public.old*\".on_drop", "delete")
            .build();
    server = ((TestPostgres) rig.source()).server();
    sinks = new RootSinks(rig);
    rig.startNodes();
    sinks.awaitLive();
    for (String root :
        List.of(
            "split",
            "heir",
            "late",
            "one",
            "other",
            "ignored",
            "old",
            "bounds",
            "replaced",
            "moved")) {
      server.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
          CREATE TABLE %1$s_a PARTITION OF %1$s FOR VALUES IN (1, 2);
          INSERT INTO %1$s VALUES (1, '%1$s'), (2, '%1$s')
          """
              .formatted(root));
    }
    server.execute(
        """
        CREATE TABLE split_rest PARTITION OF split DEFAULT; INSERT INTO split VALUES (3, 'x'), (4, 'x');
        CREATE TABLE heir_rest PARTITION OF heir DEFAULT; INSERT INTO heir VALUES (3, 'x');
        CREATE TABLE bounds_b PARTITION OF bounds FOR VALUES IN (3); INSERT INTO bounds VALUES (3, 'x');
        CREATE TABLE moved_b PARTITION OF moved FOR VALUES IN (3); INSERT INTO moved VALUES (3, 'b');
        CREATE TABLE late_b (LIKE late INCLUDING ALL); INSERT INTO late_b VALUES (1, 'b');
        CREATE TABLE leafy (id int, note text) PARTITION BY LIST (note);
        CREATE TABLE leafy_a PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN ('a');
        CREATE TABLE leafy_b PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN ('b');
        INSERT INTO leafy VALUES (1, 'a');
        CREATE TABLE aged (id int, note text) PARTITION BY LIST (note);
        CREATE TABLE aged_a PARTITION OF aged (PRIMARY KEY (id)) FOR VALUES IN ('a'); INSERT INTO aged VALUES (1, 'a');
        CREATE TABLE old_b PARTITION OF old FOR VALUES IN (3); CREATE TABLE old_c PARTITION OF old FOR VALUES IN (4);
        INSERT INTO old VALUES (3, 'b'), (4, 'c');
        CREATE TABLE old_d (LIKE old INCLUDING ALL); INSERT INTO old_d VALUES (5, 'd')
        """);
    sinks.awaitLive();
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void rowsThatAreCopiedOutOfTheDefaultPartitionSurviveTheirDelete() {
    server.execute(
        """
        CREATE TABLE split_b (LIKE split INCLUDING ALL); INSERT INTO split_b VALUES (3, 'b');
        DELETE FROM split_rest WHERE id = 3; ALTER TABLE split ATTACH PARTITION split_b FOR VALUES IN (3)
        """);
    sinks.assertHas("split", "1split", "2split", "3b", "4x");
  }

  @Test
  void theDefaultPartitionKeepsItsRowsAndGetsADroppedOnesKeys() {
    server.execute("DROP TABLE heir_a; INSERT INTO heir VALUES (1, 'new')");
    sinks.assertHas("heir", "1new", "3x");
    assertThat(sinks.records("heir").filter(record -> record.value() == null).map(RootSinks::key))
        .containsExactlyInAnyOrder("{\"id\":1}", "{\"id\":2}");
  }

  @Test
  void aTableThatWasFilledFirstMovesInWhenItIsAttached() {
    server.execute("DROP TABLE late_a");
    sinks.awaitLive();
    server.execute("ALTER TABLE late ATTACH PARTITION late_b FOR VALUES IN (1)");
    sinks.assertHas("late", "1b");
    sinks.assertHas("late_b");
  }

  @Test
  void aDetachedPartitionMovesOutAndNoLongerTouchesTheKeysOfOthers() {
    server.execute(
        """
        ALTER TABLE bounds DETACH PARTITION bounds_a; INSERT INTO bounds_a VALUES (3, 'detached');
        CREATE TABLE bounds_c PARTITION OF bounds FOR VALUES IN (1); INSERT INTO bounds VALUES (1, 'c')
        """);
    sinks.assertHas("bounds", "1c", "3x");
    sinks.assertHas("bounds_a", "1bounds", "2bounds", "3detached");

    server.execute(
        """
        DELETE FROM bounds_a WHERE id < 3; ALTER TABLE bounds DETACH PARTITION bounds_b;
        UPDATE bounds_b SET id = 2; ALTER TABLE bounds ATTACH PARTITION bounds_b FOR VALUES IN (2);
        ALTER TABLE bounds ATTACH PARTITION bounds_a FOR VALUES IN (3)
        """);
    sinks.assertHas("bounds", "1c", "2x", "3detached");
  }

  @Test
  void twoRootsExchangeTheirTopicsWithTheirNames() {
    server.execute(
        """
        ALTER TABLE one RENAME TO aside; ALTER TABLE other RENAME TO one; ALTER TABLE aside RENAME TO other;
        CREATE TABLE one_new PARTITION OF one FOR VALUES IN (3); INSERT INTO one VALUES (3, 'new')
        """);
    sinks.assertHas("one", "1other", "2other", "3new");
    sinks.assertHas("other", "1one", "2one");
  }

  @Test
  void aPartitionThatIsDetachedConcurrentlyAndDroppedLeavesItsRowsIfDropsAreIgnored() {
    server.execute("ALTER TABLE ignored DETACH PARTITION ignored_a CONCURRENTLY");
    sinks.assertHas("ignored", "1ignored", "2ignored");
    server.execute("DROP TABLE ignored_a");
    sinks.assertHas("ignored", "1ignored", "2ignored");
  }

  @Test
  void tailPrintsADroppedPartitionsOwnRowsThoughAnotherHasOverwrittenThem() {
    server.execute("DROP TABLE replaced_a");
    sinks.awaitLive();
    server.execute(
        "CREATE TABLE replaced_b PARTITION OF replaced FOR VALUES IN (1); INSERT INTO replaced VALUES (1, 'b')");
    sinks.assertHas("replaced", "1b", "2replaced");

    assertThat(rig.run("tail", "public.replaced_a").succeeded().out().lines())
        .hasSize(2)
        .allMatch(line -> line.contains("\"note\":\"replaced\""));
  }

  @Test
  void aRenamedRootThatIgnoresDropsMovesItsRowsOnlyWhenAskedAndKeepsThoseOfADropMeanwhile() {
    server.execute("ALTER TABLE moved RENAME TO moved_on");
    sinks.awaitInStatus("a new name, topic or attachment", 2);

    server.execute("DROP TABLE moved_a");
    rig.run("resnapshot", "public.moved_b").succeeded();

    sinks.assertHas("moved_on", "3b");
    sinks.assertHas("moved", "1moved", "2moved");
  }

  @Test
  void rowsStayAsTheyWereAtAnIgnoredDetach() {
    server.execute(
        """
        ALTER TABLE old DETACH PARTITION old_a; DELETE FROM old_a WHERE id = 1;
        ALTER TABLE old DETACH PARTITION old_b; TRUNCATE old_b;
        ALTER TABLE old DETACH PARTITION old_c; ALTER TABLE old_c RENAME TO archived
        """);

    sinks.assertHas("old", "1old", "2old", "3b", "4c");
    sinks.assertHas("old_a", "2old");
    sinks.assertHas("archived", "4c");
  }

  @Test
  void aTableThatIsAttachedAndDroppedAtOnceLeavesNoRowInItsOwnTopic() {
    server.execute("ALTER TABLE old ATTACH PARTITION old_d FOR VALUES IN (5); DROP TABLE old_d");

    sinks.assertHas("old_d");
  }

  @Test
  void keysThatOnlyTheLeavesHaveNameTheirTable() {
    server.execute("INSERT INTO leafy VALUES (1, 'b')", "DELETE FROM leafy_a");
    sinks.assertHas("leafy", "1b");
    assertThat(sinks.records("leafy").map(RootSinks::key))
        .contains("{\"id\":1,\"__dbz__physicalTableIdentifier\":\"rig.public.leafy_b\"}");
  }

  /** Comes last, as it leaves a topic that {@code verify} finds fault with. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aDropDeletesNoKeyOfAPartitionWhoseRecordsHaveExpired() {
    new TopicAccess(rig).empty("rig.public.aged");
    server.execute(
        "CREATE TABLE aged_b PARTITION OF aged (PRIMARY KEY (id)) FOR VALUES IN ('b'); INSERT INTO aged VALUES (1, 'b')");
    sinks.awaitLive();
    server.execute("DROP TABLE aged_b");
    sinks.awaitLive();
    assertThat(sinks.records("aged").map(RootSinks::key))
        .containsOnly("{\"id\":1,\"__dbz__physicalTableIdentifier\":\"rig.public.aged_b\"}");
    assertThat(sinks.records("aged").toList().getLast().value()).isNull();
  }
}
