package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** An events topic has each change of its table once, whole and in order. */
class EventsTopicIT {
  private static final Table LEDGER =
      new Table("ledger", RowShape.LEDGER, Layout.REPEATING, 20_000, 3);
  private static final Table PILE = new Table("pile", RowShape.SCAN, Layout.PILE, 10_000, 1);

  @Test
  void throughACopyANodesDeathAFreshCopyAndLostLog() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(2)
            .tables(LEDGER, PILE)
            .set("output.events", true)
            .set("copy.chunk_mb", 0.05)
            .set("source.max_read_mb_s", 0.5)
            .set("tables.\"public.ledger\".partitions", 3)
            .set("tables.\"public.pile\".events_format", "debezium")
            .set("tables.\"public.pile\".events_topic", "fraud.pile")
            .build()) {
      TopicAccess topics = new TopicAccess(rig);
      rig.startLoad(200);
      rig.startNodes();
      rig.watch().awaitCopyProgress(LEDGER);
      rig.watch().mergerOf(LEDGER).kill();
      rig.awaitWrites(300);
      server(rig).execute("TRUNCATE pile");
      rig.assertExact();
      rig.run("resnapshot", "--fresh", "ledger").succeeded();
      rig.awaitWrites(300);

      Verdict verdict = rig.assertExact();
      assertThat(verdict.events()).isGreaterThan(600);
      assertThat(topics.read("rig.early")).isEmpty();
      assertThat(ops(topics.read("rig.public.ledger.events")))
          .contains("update")
          .doesNotContain("gap", "read");
      assertThat(ops(topics.read("fraud.pile"))).containsOnlyOnce("t");

      rig.killNodes();
      rig.awaitWrites(100);
      rig.checker().awaitLog();
      rig.source().expireLog();
      rig.startNodes();
      rig.awaitWrites(100);
      rig.assertExact();
      assertThat(ops(topics.read("rig.public.ledger.events"))).contains("gap");
      List<String> gaps = new ArrayList<>();
      topics.forEachRecord(
          "fraud.pile",
          record ->
              record
                  .headers()
                  .headers("gap_to")
                  .forEach(to -> gaps.add(record.value() + " " + new String(to.value(), UTF_8))));
      assertThat(gaps).isNotEmpty().allMatch(gap -> gap.matches("null \\d+"));
    }
  }

  @Test
  void fromALaterConfigThroughRefusalDeletionPurgeAndDestroy() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      TopicAccess topics = new TopicAccess(rig);
      PostgresServer server = server(rig);
      server.execute(
          """
          CREATE TABLE cards (id int PRIMARY KEY, phone text); ALTER TABLE cards REPLICA IDENTITY FULL;
          CREATE TABLE cards_events (id int); ALTER TABLE cards_events REPLICA IDENTITY FULL;
          INSERT INTO cards VALUES (1, 'withheld')
          """);
      rig.startNodes();
      awaitLive(rig);
      List<Long> generations = generations(rig);

      rig.set("tables.\"public.cards\".events", true);
      rig.restartNodesInTurn();
      awaitLive(rig);
      assertThat(generations(rig)).isEqualTo(generations);
      String topic = rig.run("status", "--json").json().at("/tables/0/events_topic").asString();
      assertThat(topic).matches("rig.public.cards.events-[0-9a-f]{8}");

      topics.refuseWrites(topic, true);
      server.execute("UPDATE cards SET id = 2");
      Programs.await("it is parked", () -> rig.run("status").out().contains("failed"));
      topics.refuseWrites(topic, false);
      Programs.await("it is delivered", () -> !rig.run("status").out().contains("failed"));
      awaitLive(rig);
      assertThat(ops(topics.read(topic))).containsExactly("gap", "update");

      topics.delete(topic);
      server.execute("INSERT INTO cards VALUES (3, 'withheld')");
      awaitLive(rig);
      server.execute("INSERT INTO cards VALUES (4, 'withheld')");
      awaitLive(rig);
      assertThat(ops(topics.read(topic))).startsWith("gap").endsWith("insert");
      assertThat(generations(rig)).isEqualTo(generations);

      topics.refuseWrites(topic, true);
      server.execute("UPDATE cards SET id = 5 WHERE id = 3");
      Programs.await("it is parked", () -> rig.run("status").out().contains("failed"));
      topics.delete(topic);
      Programs.await("it is delivered", () -> !rig.run("status").out().contains("failed"));
      awaitLive(rig);
      assertThat(ops(topics.read(topic))).containsExactly("update", "gap");

      rig.set("tables.\"public.cards\".exclude_columns", List.of("phone"));
      rig.restartNodesInTurn();
      awaitLive(rig);
      server.execute("DELETE FROM cards WHERE id = 4");
      awaitLive(rig);
      assertThat(PurgeIT.topicsWithTheValue(rig)).contains(topic);
      rig.run("purge", "--yes").succeeded();
      assertThat(PurgeIT.topicsWithTheValue(rig)).allMatch(name -> name.startsWith("rig._"));
      assertThat(topics.read(topic).getLast().path("before").toString()).isEqualTo("{\"id\":4}");

      rig.killNodes();
      assertThat(rig.run("destroy").out()).contains(topic);
    }
  }

  private static List<Long> generations(Rig rig) {
    return rig.watch().shards().stream()
        .flatMap(report -> report.lanes().stream())
        .map(lane -> lane.generation())
        .toList();
  }

  static List<String> ops(List<JsonNode> records) {
    return records.stream().map(record -> record.path("op").asString()).toList();
  }

  private static void awaitLive(Rig rig) {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static PostgresServer server(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
