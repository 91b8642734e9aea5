package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestMirror;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Tables with {@code copy = false}, which have only an events topic. */
class StreamingIT {
  private static final Table PILE = new Table("pile", RowShape.SCAN, Layout.PILE, 10_000, 1);

  @Test
  void aNewEpochAsksToEmptyOnlyTheSinksThatItRefills() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .tables(PILE)
            .set("output.format", "debezium")
            .set("output.events", true)
            .set("output.copy", false)
            .build()) {
      rig.startNodes();
      awaitLive(rig);
      assertThat(rig.run("new-epoch", "--kafka-restored", "--yes").succeeded().out())
          .containsPattern("Not copied.*\\s+public.pile")
          .doesNotContain("copied again");
      awaitLive(rig);
      assertThat(rig.run("status").out()).contains("1 streaming");

      rig.set("output.copy", true);
      rig.restartNodesInTurn();
      Programs.await("it is copied", () -> rig.run("status").out().contains("1 live"));
      rig.set("output.copy", false);
      assertThat(rig.run("new-epoch", "--kafka-restored").succeeded().out())
          .contains("empty the tables")
          .containsPattern("copied again:\\s+public.pile");
    }
  }

  @Test
  void withoutACopyUntilOneIsAskedFor() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .tables(PILE)
            .set("output.events", true)
            .set("output.copy", false)
            .build()) {
      rig.startNodes();
      awaitLive(rig);
      rig.startLoad(100);
      server(rig).execute("CREATE TABLE late (id int); ALTER TABLE late REPLICA IDENTITY FULL");
      server(rig).execute("INSERT INTO late VALUES (1)");
      rig.awaitWrites(200);
      assertThat(rig.assertExact().records()).isZero();
      assertThat(rig.run("status").out()).contains("2 streaming");
      assertThat(rig.run("verify").succeeded().out()).contains("Not compared: 2 tables");
      assertThat(rig.run("resnapshot", "pile").err()).contains("it is never read");
      assertThat(rig.run("resnapshot", "--all").succeeded().out()).contains("0 tables");
      assertThat(rig.run("verify", "pile").out()).contains("it has copy = false");
      assertThat(rig.run("destroy").out().lines().filter(line -> line.contains("rig.public.")))
          .hasSize(2)
          .allMatch(line -> line.contains(".events"));

      rig.set("output.copy", true);
      rig.restartNodesInTurn();
      awaitLive(rig);
      assertThat(rig.assertExact().records()).isPositive();
      assertThat(EventsTopicIT.ops(new TopicAccess(rig).read("rig.public.pile.events")))
          .doesNotContain("gap");

      rig.set("output.copy", false);
      assertThat(rig.run("check").out())
          .contains("public.pile has copy = false, but has been copied");
      // Nodes have run with this config, so it is accepted, and the tables stay in their topics.
      assertThat(rig.run("verify").succeeded().out()).contains("Exact: 2 tables");
    }
  }

  @Test
  void aConfigThatStopsTheCopyOfACopiedTableIsRefused() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).tables(PILE).set("output.events", true).build()) {
      rig.startNodes();
      awaitLive(rig);

      rig.set("output.copy", false);

      CommandResult checked = rig.run("check");
      assertThat(checked.out()).contains("public.pile has copy = false, but has been copied");
      assertThat(checked.code()).isEqualTo(1);
    }
  }

  @Test
  void besideAMirroredTableThroughALostCatalogAndAPurge() throws Exception {
    try (Rig rig =
            Rig.on(Kind.POSTGRES)
                .nodes(1)
                .set("tables.\"public.cards\".events", true)
                .set("tables.\"public.cards\".events_topic", "taken")
                .set("tables.\"public.cards\".copy", false)
                .build();
        TestMirror mirror = new TestMirror(rig, "warehouse")) {
      TopicAccess topics = new TopicAccess(rig);
      server(rig)
          .execute(
              """
              CREATE TABLE cards (id int PRIMARY KEY, phone text); ALTER TABLE cards REPLICA IDENTITY FULL;
              CREATE TABLE depots AS SELECT 1 AS id; ALTER TABLE depots REPLICA IDENTITY FULL
              """);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
        admin.createTopics(List.of(new NewTopic("taken", 1, (short) 1))).all().get();
      }
      topics.send(new ProducerRecord<>("taken", "another program's"));
      assertThat(rig.run("check").out()).contains("taken: written to by another program");

      rig.set("tables.\"public.cards\".events_topic", "fraud.cards");
      rig.startNodes();
      mirror.start();
      awaitLive(rig);
      server(rig)
          .execute("INSERT INTO cards VALUES (1, 'withheld'); INSERT INTO depots VALUES (2)");
      mirror.await("SELECT sum(id) FROM depots", "3");
      mirror.verify().succeeded();
      assertThat(mirror.query("SELECT to_regclass('cards') IS NULL")).isEqualTo("t");
      mirror.killAll();

      rig.killNodes();
      topics.delete("rig._catalog");
      rig.startNodes();
      Recovery.beginNewEpoch(rig, "catalog");
      awaitLive(rig);
      server(rig).execute("INSERT INTO cards VALUES (2, 'withheld')");
      awaitLive(rig);
      assertThat(EventsTopicIT.ops(topics.read("fraud.cards")))
          .startsWith("insert", "gap")
          .endsWith("gap", "insert");

      rig.set("tables.\"public.cards\".exclude_columns", List.of("phone"));
      rig.restartNodesInTurn();
      awaitLive(rig);
      rig.run("purge", "--yes").succeeded();
      assertThat(PurgeIT.topicsWithTheValue(rig)).allMatch(name -> name.startsWith("rig._"));
      assertThat(topics.read("fraud.cards").toString()).doesNotContain("withheld");
      assertThat(rig.run("destroy").out())
          .contains("fraud.cards")
          .doesNotContain("rig.public.cards");
    }
  }

  private static void awaitLive(Rig rig) {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static PostgresServer server(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
