package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.PurgeIT.topicsWithTheValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Several tables' records lie in one partition. */
class PurgeOfSharedTopicsIT {
  @Test
  void partitionsThatExcludeAColumnTogetherArePurgedTogether() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.sql(
          """
          CREATE TABLE cards (id int PRIMARY KEY, pan text) PARTITION BY LIST (id);
          CREATE TABLE cards_1 PARTITION OF cards FOR VALUES IN (1);
          CREATE TABLE cards_2 PARTITION OF cards FOR VALUES IN (2);
          ALTER TABLE cards_1 REPLICA IDENTITY FULL; ALTER TABLE cards_2 REPLICA IDENTITY FULL;
          INSERT INTO cards VALUES (1, 'withheld'), (2, 'withheld')
          """);
      excludeLate(secrets, "UPDATE cards SET pan = 'withheld too' WHERE id = 1");

      assertThat(rig.run("purge", "--yes", "cards_1").err()).contains("records of public.cards_2");
      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(rig.run("tail", "cards_1").out()).contains("\"truncate\"", "{\"id\":1}");
      assertThat(rig.run("tail", "cards_2").out()).contains("\"truncate\"", "{\"id\":2}");
      rig.run("verify").succeeded();
    }
  }

  @Test
  void aKeptPartitionsCleanRowsOutlastThePurgeOfItsNamesake() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      String leaf =
          "CREATE TABLE cards_1 PARTITION OF cards DEFAULT; ALTER TABLE cards_1 REPLICA IDENTITY FULL;";
      secrets.sql(
          "CREATE TABLE cards (id int PRIMARY KEY, pan text) PARTITION BY LIST (id)",
          leaf + "INSERT INTO cards VALUES (4711, 'withheld')");
      rig.set("output.format", "debezium");
      rig.set("tables.\"public.cards*\".on_drop", "keep");
      rig.set("tables.\"public.cards*\".topic", "cards");
      rig.startNodes();
      secrets.awaitLive();
      rig.set("tables.\"public.cards*\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      secrets.sql("DROP TABLE cards_1;" + leaf + "INSERT INTO cards VALUES (2, 'withheld')");
      secrets.awaitLive();

      String said = rig.run("purge", "--yes").err();

      assertThat(new TopicAccess(rig).read("cards"))
          .as(said)
          .anyMatch(record -> record.path("after").toString().equals("{\"id\":4711}"));
    }
  }

  @Test
  @KnownIssue("purge refuses to cut where another table's rows lie before the excluded values")
  void soIsATableBesideOneThatExcludesNothing() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      secrets.sql(
          "CREATE TABLE orders AS SELECT 1 AS id; ALTER TABLE orders REPLICA IDENTITY FULL");
      excludeLate(secrets, "INSERT INTO cards VALUES ('visible', 'withheld')");

      String said = rig.run("purge", "--yes").err();

      if (!rig.run("tail", "orders").out().contains("{\"id\":1}")) {
        throw new IllegalStateException("the other table has lost its row");
      }
      assertThat(topicsWithTheValue(rig)).as(said).doesNotContain("rig.tables");
    }
  }

  private static void excludeLate(Secrets secrets, String lastWrite) {
    Rig rig = secrets.rig;
    rig.set("shards", 1);
    rig.set("output.topics", "shared");
    rig.startNodes();
    secrets.awaitLive();
    secrets.sql(lastWrite);
    rig.set("tables.\"public.cards*\".exclude_columns", List.of("pan"));
    rig.restartNodesInTurn();
    secrets.awaitLive();
  }
}
