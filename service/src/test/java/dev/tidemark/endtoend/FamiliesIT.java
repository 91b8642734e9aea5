package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Keys pass between partitions, and a sink that goes by Kafka key reads each root's topic. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FamiliesIT {
  private static Rig rig;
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
            .set("tables.\"public.kept\".on_drop", "keep")
            .build();
    server = ((TestPostgres) rig.source()).server();
    rig.startNodes();
    awaitLive();
    for (String root : List.of("split", "heir", "late", "one", "other", "kept", "aged", "bounds")) {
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
        CREATE TABLE late_b (LIKE late INCLUDING ALL); INSERT INTO late_b VALUES (1, 'b');
        CREATE TABLE leafy (id int, note text) PARTITION BY LIST (note);
        CREATE TABLE leafy_a PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN ('a');
        CREATE TABLE leafy_b PARTITION OF leafy (PRIMARY KEY (id)) FOR VALUES IN ('b');
        INSERT INTO leafy VALUES (1, 'a')
        """);
    awaitLive();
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
    assertSinkHas("split", "1split", "2split", "3b", "4x");
  }

  @Test
  void theDefaultPartitionKeepsItsRowsAndGetsADroppedOnesKeys() {
    server.execute("DROP TABLE heir_a; INSERT INTO heir VALUES (1, 'new')");
    assertSinkHas("heir", "1new", "3x");
    assertThat(records("heir").filter(record -> record.value() == null).map(FamiliesIT::key))
        .containsExactlyInAnyOrder("{\"id\":1}", "{\"id\":2}");
  }

  @Test
  void aTableThatWasFilledFirstMovesInWhenItIsAttached() {
    server.execute("DROP TABLE late_a");
    awaitLive();
    server.execute("ALTER TABLE late ATTACH PARTITION late_b FOR VALUES IN (1)");
    assertSinkHas("late", "1b");
    assertSinkHas("late_b");
  }

  @Test
  void aDetachedPartitionMovesOutAndNoLongerTouchesTheKeysOfOthers() {
    server.execute(
        """
        ALTER TABLE bounds DETACH PARTITION bounds_a; INSERT INTO bounds_a VALUES (3, 'detached');
        CREATE TABLE bounds_c PARTITION OF bounds FOR VALUES IN (1); INSERT INTO bounds VALUES (1, 'c')
        """);
    assertSinkHas("bounds", "1c", "3x");
    assertSinkHas("bounds_a", "1bounds", "2bounds", "3detached");

    server.execute(
        """
        DELETE FROM bounds_a WHERE id < 3; ALTER TABLE bounds DETACH PARTITION bounds_b;
        UPDATE bounds_b SET id = 2; ALTER TABLE bounds ATTACH PARTITION bounds_b FOR VALUES IN (2);
        ALTER TABLE bounds ATTACH PARTITION bounds_a FOR VALUES IN (3)
        """);
    assertSinkHas("bounds", "1c", "2x", "3detached");
  }

  @Test
  void twoRootsExchangeTheirTopicsWithTheirNames() {
    server.execute(
        """
        ALTER TABLE one RENAME TO aside; ALTER TABLE other RENAME TO one; ALTER TABLE aside RENAME TO other;
        CREATE TABLE one_new PARTITION OF one FOR VALUES IN (3); INSERT INTO one VALUES (3, 'new')
        """);
    assertSinkHas("one", "1other", "2other", "3new");
    assertSinkHas("other", "1one", "2one");
  }

  @Test
  void aPartitionThatIsDetachedConcurrentlyAndDroppedLeavesItsRowsIfTheyAreToBeKept() {
    server.execute("ALTER TABLE kept DETACH PARTITION kept_a CONCURRENTLY");
    assertSinkHas("kept", "1kept", "2kept");
    server.execute("DROP TABLE kept_a");
    assertSinkHas("kept", "1kept", "2kept");
  }

  @Test
  void keysThatOnlyTheLeavesHaveNameTheirTable() {
    server.execute("INSERT INTO leafy VALUES (1, 'b')", "DELETE FROM leafy_a");
    assertSinkHas("leafy", "1b");
    assertThat(records("leafy").map(FamiliesIT::key))
        .contains("{\"id\":1,\"__dbz__physicalTableIdentifier\":\"rig.public.leafy_b\"}");
  }

  /** Comes last, as it leaves a topic that {@code verify} finds fault with. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aDropDeletesNoKeyOfAPartitionWhoseRecordsHaveExpired() {
    new TopicAccess(rig).empty("rig.public.aged");
    server.execute(
        "CREATE TABLE aged_b PARTITION OF aged FOR VALUES IN (3); INSERT INTO aged VALUES (3, 'b')");
    awaitLive();
    server.execute("DROP TABLE aged_b");
    awaitLive();
    assertThat(records("aged").map(FamiliesIT::key)).containsOnly("{\"id\":3}");
    assertThat(records("aged").toList().getLast().value()).isNull();
  }

  private static void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  /** No key may be in two Kafka partitions, so any order between those gives the same rows. */
  private static void assertSinkHas(String topic, String... rows) {
    awaitLive();
    Map<String, String> sink = new HashMap<>();
    Map<String, Integer> partitions = new HashMap<>();
    records(topic)
        .forEach(record -> {
          assertThat(partitions.computeIfAbsent(key(record), _ -> record.partition()))
              .isEqualTo(record.partition());
          JsonNode after =
              JsonMapper.shared()
                  .readTree(record.value() == null ? new byte[0] : record.value())
                  .path("after");
          sink.compute(
              key(record),
              (_, _) -> after.isObject() ? after.get("id") + after.get("note").asString() : null);
        });
    assertThat(sink.values()).containsExactlyInAnyOrder(rows);
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  private static String key(ConsumerRecord<byte[], byte[]> record) {
    return new String(record.key(), UTF_8);
  }

  private static Stream<ConsumerRecord<byte[], byte[]>> records(String topic) {
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      List<Integer> partitions =
          pipeline.catalog().history().stream()
              .map(route -> route.placement())
              .filter(table -> table.topic().equals("rig.public." + topic))
              .flatMap(table -> IntStream.range(0, table.lanes()).mapToObj(table::partition))
              .distinct()
              .toList();
      return partitions.stream()
          .flatMap(
              partition -> Observe.committed(pipeline, "rig.public." + topic, partition).stream())
          .toList()
          .stream();
    }
  }
}
