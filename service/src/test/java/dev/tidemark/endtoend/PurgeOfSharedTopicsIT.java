package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.PurgeIT.topicsWithTheValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Rig;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(rig.run("tail", "cards_1").out()).contains("\"truncate\"", "{\"id\":1}");
      assertThat(rig.run("tail", "cards_2").out()).contains("\"truncate\"", "{\"id\":2}");
      rig.run("verify").succeeded();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "debezium"})
  void aTableInTheWayIsNamedAndKeepsItsRowsByAFreshCopy(String format) {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", format);
      secrets.sql(keyed("cards", "withheld"), keyed("orders", "visible"));
      excludeLate(secrets, "INSERT INTO cards VALUES (2, 'withheld')");

      assertThat(rig.run("purge", "--yes").err()).endsWith("resnapshot --fresh public.orders\n");
      assertThat(topicsWithTheValue(rig)).contains("rig.tables");
      rig.run("resnapshot", "--fresh", "orders").succeeded();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();

      assertPurged(rig);
      assertThat(rig.run("tail", "orders").out()).contains("visible");
    }
  }

  /** The first is copied again before the second's deletes, which have the excluded values. */
  @Test
  void aFreshCopyOfOneExposedTableDoesNotPutAnotherInTheWay() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", "debezium");
      secrets.sql(keyed("cards", "withheld"), keyed("wallet", "withheld"));
      excludeLate(secrets, "SELECT 1");
      rig.set("tables.\"public.wallet\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      assertThat(rig.run("purge", "--yes").err()).endsWith("resnapshot --fresh public.cards\n");
      rig.run("resnapshot", "--fresh", "cards").succeeded();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();

      assertPurged(rig);
    }
  }

  @Test
  void aKeylessDebeziumTableInTheWayNeedsAnotherFormat() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", "debezium");
      secrets.sql(
          keyed("cards", "withheld"),
          "CREATE TABLE log AS SELECT 'visible' AS line; ALTER TABLE log REPLICA IDENTITY FULL");
      excludeLate(secrets, "INSERT INTO cards VALUES (2, 'withheld')");
      assertThat(rig.run("purge", "--yes").err()).contains("json or arrow format", ": public.log");

      rig.set("tables.\"public.log\".format", "json");
      rig.restartNodesInTurn();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();

      assertPurged(rig);
      assertThat(rig.run("tail", "log").out()).contains("visible");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "debezium"})
  void theRowsOfAnExcludedTableGoOnlyOnceTheyAreNamed(String format) {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", format);
      secrets.sql(keyed("cards", "withheld"), keyed("orders", "visible"));
      excludeLate(secrets, "INSERT INTO cards VALUES (2, 'withheld')");
      rig.set("source.exclude", List.of("public.orders"));
      rig.restartNodesInTurn();
      secrets.await("orders", lane -> lane.state() == TableState.RETIRED);

      assertLeftRowsAreNamedFirst(rig, "public.orders", "rig.tables");
    }
  }

  @Test
  void theRowsOfAnIgnoredDropGoOnlyOnceTheyAreNamed() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.sql(
          """
          CREATE TABLE cards (id int PRIMARY KEY, pan text) PARTITION BY LIST (id);
          CREATE TABLE cards_1 PARTITION OF cards FOR VALUES IN (1);
          CREATE TABLE cards_2 PARTITION OF cards FOR VALUES IN (2);
          ALTER TABLE cards_1 REPLICA IDENTITY FULL; ALTER TABLE cards_2 REPLICA IDENTITY FULL;
          INSERT INTO cards VALUES (1, 'visible'), (2, 'withheld')
          """);
      rig.set("output.format", "debezium");
      rig.set("tables.\"public.cards*\".on_drop", "ignore");
      rig.set("tables.\"public.cards*\".on_schema_change", "copy");
      rig.set("tables.\"public.cards*\".topic", "cards");
      rig.set("tables.\"public.cards*\".partitions", 1);
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("DROP TABLE cards_1");
      secrets.awaitLive();
      assertThat(rig.run("verify").succeeded().out())
          .contains("Not compared: 1 row that public.cards_1 left in cards", "Exact: 1 table");
      rig.set("tables.\"public.cards*\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      assertLeftRowsAreNamedFirst(rig, "public.cards_1", "cards");
    }
  }

  @Test
  void aDroppedTablesValuesBeyondEveryOtherCutCanBeDiscarded() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.sql(keyed("cards", "withheld"), keyed("wallet", "withheld"));
      excludeLate(secrets, "SELECT 1");
      secrets.sql("INSERT INTO wallet VALUES (2, 'withheld')", "DROP TABLE wallet");
      secrets.awaitLive();
      assertThat(rig.run("purge").err()).contains("in use", "rig.tables", "--discard");

      assertThat(rig.run("purge", "--yes", "--discard", "rig.tables").err())
          .endsWith("resnapshot --fresh public.cards\n");
      rig.run("resnapshot", "--fresh", "cards").succeeded();
      secrets.awaitLive();
      rig.run("purge", "--yes", "--discard", "rig.tables").succeeded();

      assertPurged(rig);
    }
  }

  @Test
  void aDroppedKeylessTablesDeletesGoWithItsRows() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", "debezium");
      secrets.sql(
          keyed("cards", "withheld"),
          "CREATE TABLE log AS SELECT 'visible' AS line; ALTER TABLE log REPLICA IDENTITY FULL");
      excludeLate(secrets, "SELECT 1");
      secrets.sql("DROP TABLE log");
      secrets.awaitLive();
      rig.run("resnapshot", "--fresh", "cards").succeeded();
      secrets.awaitLive();

      rig.run("purge", "--yes", "--keep", "rig.tables").succeeded();

      assertThat(rig.run("tail", "log").out()).isEmpty();
      assertThat(topicsWithTheValue(rig)).doesNotContain("rig.tables");
    }
  }

  private static void assertLeftRowsAreNamedFirst(Rig rig, String table, String topic) {
    assertThat(rig.run("purge", "--yes", "--keep", topic).err())
        .contains("the rows that %s left in %s".formatted(table, topic));
    assertThat(rig.run("tail", table).out()).contains("visible");

    rig.run("purge", "--yes", "--discard", topic).succeeded();

    assertPurged(rig);
  }

  private static void assertPurged(Rig rig) {
    assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    assertThat(rig.run("purge").succeeded().out()).contains("No record holds");
    rig.run("verify").succeeded();
  }

  private static String keyed(String table, String pan) {
    return """
    CREATE TABLE %s (id int PRIMARY KEY, pan text); ALTER TABLE %1$s REPLICA IDENTITY FULL;
    INSERT INTO %1$s VALUES (1, '%2$s')
    """
        .formatted(table, pan);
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
