package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.PurgeIT.topicsWithTheValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Tables come to exclude a column by detours. */
class PurgeAfterMigrationsIT {
  @Test
  void theValuesAreFoundAfterASwapAStopARenameAndANewTableOfTheName() throws Exception {
    try (Secrets secrets = new Secrets(1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", secrets.rig.bootstrap()))) {
      Rig rig = secrets.rig;
      List.of("cards", "remade", "twice").forEach(secrets::createCards);
      secrets.sql(
          "CREATE TABLE stopped (id int PRIMARY KEY); ALTER TABLE stopped REPLICA IDENTITY FULL",
          "INSERT INTO stopped VALUES (1); ALTER TABLE twice ADD first text");
      rig.set("tables.\"public.stopped\".on_schema_change", "stop");
      rig.startNodes();
      secrets.awaitLive();

      rig.set("tables.\"public.twice\".exclude_columns", List.of("first"));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      secrets.sql(
          """
          CREATE TABLE cards_new (LIKE cards); ALTER TABLE cards_new REPLICA IDENTITY FULL;
          ALTER TABLE cards RENAME TO cards_old; ALTER TABLE cards_new RENAME TO cards;
          DROP TABLE remade
          """);
      secrets.awaitLive();
      secrets.sql(
          "ALTER TABLE stopped ADD ssn text DEFAULT ''", "UPDATE stopped SET ssn = 'withheld'");
      secrets.await("stopped", lane -> lane.state() == TableState.FAILED && lane.earlySeq() > 0);
      rig.watch().await("remade is forgotten", () -> secrets.lanes("remade").isEmpty());

      rig.nodes().getFirst().stop();
      secrets.sql("ALTER TABLE twice RENAME pan TO second");
      rig.set("tables.\"public.twice\".exclude_columns", List.of("first", "second"));
      rig.set("tables.\"public.cards\".exclude_columns", List.of("pan"));
      rig.set("tables.\"public.remade\".exclude_columns", List.of("pan"));
      rig.set("tables.\"public.stopped\".exclude_columns", List.of("ssn"));
      rig.startNodes();
      secrets.createCards("remade");
      rig.run("resnapshot", "stopped").succeeded();
      secrets.awaitLive();
      assertThat(rig.run("purge").err()).contains("public.cards_old was once public.cards");
      rig.set("tables.\"public.cards_old\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      assertThat(topicsWithTheValue(rig))
          .contains("rig.early", "rig.public.cards_old", "rig.public.remade", "rig.public.twice");
      String notes = rig.run("check").out();
      CommandResult purged = rig.run("purge", "--yes");
      if (purged.err().contains("rig.public.cards_new")) {
        admin.deleteTopics(List.of("rig.public.cards_new")).all().get();
        purged = rig.run("purge", "--yes");
      }
      purged.succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(notes).contains("of public.cards_old may hold", "of public.stopped may hold");
      assertThat(rig.run("tail", "remade").out().lines().findFirst().orElseThrow())
          .contains("\"truncate\"");
      assertThat(rig.run("purge").out()).contains("No record holds");
      rig.run("verify").succeeded();
    }
  }

  /** Neither migration sends a row again, so the values are in records of the present copy. */
  @Test
  void theValuesAreFoundInTheFormerShapesOfAnAlteredTable() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List.of("cards", "plain").forEach(secrets::createCards);
      secrets.sql("ALTER TABLE plain ADD memo text", "UPDATE plain SET memo = 'visible'");
      secrets.exclude(Map.of("cards", List.of("pan")));
      rig.startNodes();
      secrets.awaitLive();
      secrets.exclude(Map.of("cards", List.of("pan"), "plain", List.of("pan")));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      secrets.sql(
          "ALTER TABLE plain DROP memo",
          "ALTER TABLE cards ADD next text",
          "UPDATE cards SET next = pan");
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards DROP pan; ALTER TABLE cards RENAME next TO pan");
      secrets.awaitLive();

      CommandResult refused = rig.run("purge", "--yes");

      assertThat(refused.code()).isOne();
      assertThat(refused.err().strip()).endsWith("resnapshot --fresh public.cards");
      rig.run("resnapshot", "--fresh", "cards").succeeded();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();
      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(rig.run("purge").out()).contains("No record holds");
    }
  }

  @Test
  void theValuesAreFoundIfAnotherColumnTookTheirNameInTheSameStop() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List<String> tables = List.of("idle", "busy");
      tables.forEach(secrets::createCards);
      rig.startNodes();
      secrets.awaitLive();
      rig.killNodes();

      secrets.sql("INSERT INTO busy VALUES ('visible', 'withheld')");
      for (String table : tables) {
        secrets.sql(
            "ALTER TABLE %s RENAME pan TO raw; ALTER TABLE %1$s ADD pan text".formatted(table));
      }
      secrets.exclude(Map.of("idle", List.of("raw"), "busy", List.of("raw")));
      rig.startNodes();
      secrets.awaitLive();

      assertThat(rig.run("check").out())
          .contains("of public.idle may hold", "of public.busy may hold");
      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(rig.run("purge").out()).contains("No record holds");
    }
  }

  @Test
  void theValuesAreFoundInATopicThatEndedBeforeTheColumnWasRenamed() throws Exception {
    try (Secrets secrets = new Secrets(1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", secrets.rig.bootstrap()))) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards RENAME TO wallet");
      secrets.awaitLive();
      secrets.sql("ALTER TABLE wallet RENAME pan TO card_no");
      secrets.awaitLive();
      secrets.exclude(Map.of("wallet", List.of("card_no")));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      assertThat(rig.run("check").out()).contains("of public.cards may hold");
      CommandResult refused = rig.run("purge", "--yes");
      assertThat(refused.code()).isOne();
      assertThat(refused.err()).contains("rig.public.cards");
      assertThat(topicsWithTheValue(rig)).doesNotContain("rig.public.wallet");
      admin.deleteTopics(List.of("rig.public.cards")).all().get();
      Programs.await("it purges", () -> rig.run("purge", "--yes").code() == 0);

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  @Test
  void aDroppedPartitionKeepsItsRecordsUntilTheOperatorDeletesThem() throws Exception {
    try (Secrets secrets = new Secrets(1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", secrets.rig.bootstrap()))) {
      Rig rig = secrets.rig;
      for (String table : List.of("pay", "plain")) {
        secrets.sql(
            """
            CREATE TABLE %s (day int, pan text, memo text) PARTITION BY LIST (day);
            CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES IN (1);
            CREATE TABLE %1$s_2 PARTITION OF %1$s FOR VALUES IN (2);
            ALTER TABLE %1$s_1 REPLICA IDENTITY FULL; ALTER TABLE %1$s_2 REPLICA IDENTITY FULL;
            INSERT INTO %1$s VALUES (1, 'withheld', 'visible')
            """
                .formatted(table));
      }
      rig.set("tables.\"public.plain_*\".exclude_columns", List.of("pan"));
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("DROP TABLE pay_1, pay_2, plain_1");
      rig.watch().await("it is forgotten", () -> secrets.lanes("pay_1").isEmpty());
      secrets.sql(
          "ALTER TABLE pay RENAME pan TO card_no; ALTER TABLE plain DROP memo",
          "CREATE TABLE pay_3 PARTITION OF pay FOR VALUES IN (3)");
      secrets.awaitLive();
      rig.set("tables.\"public.pay_*\".exclude_columns", List.of("card_no"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      assertThat(rig.run("purge", "pay_1").code()).isOne();
      assertThat(rig.run("purge", "--yes").err()).contains("rig.public.pay_1");
      assertThat(topicsWithTheValue(rig)).contains("rig.public.pay_1");
      var kept = new TopicPartition("rig.public.pay_1", 0);
      admin.deleteRecords(Map.of(kept, RecordsToDelete.beforeOffset(-1))).all().get();
      assertThat(rig.run("purge", "--yes").err()).contains("rig.public.plain_1");
      rig.run("purge", "--yes", "--keep", "rig.public.plain_1", "--keep", "rig.public.pay_2")
          .succeeded();
      rig.run("purge").succeeded();
    }
  }

  @Test
  void theValuesAreFoundIfTheMigrationCameWithARestore() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      secrets.replaceSource();
      rig.set("on_lost_history", "restart");
      // So that the table gets another id than it had.
      secrets.sql("CREATE TABLE other (); DROP TABLE other");
      secrets.createCards("cards");
      secrets.sql("ALTER TABLE cards RENAME pan TO raw; ALTER TABLE cards ADD pan text");
      secrets.exclude(Map.of("cards", List.of("raw")));
      startAndAllow(secrets, "public.cards");

      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  @Test
  void aFormerNameIsStillKnownAfterARestore() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards RENAME TO pay");
      secrets.awaitLive();
      secrets.replaceSource();
      rig.set("on_lost_history", "restart");
      secrets.createCards("pay");
      secrets.exclude(Map.of("pay", List.of("pan")));
      startAndAllow(secrets, "public.pay");

      assertThat(rig.run("check").out()).contains("of public.cards may hold");
      assertThat(rig.run("purge", "--yes").err()).contains("rig.public.cards");
    }
  }

  @Test
  void noTopicInUseIsToBeDeleted() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      secrets.sql(
          """
          CREATE TABLE orders AS SELECT 1 AS id; CREATE TABLE scans (day int) PARTITION BY LIST (day);
          CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1);
          CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2); INSERT INTO scans VALUES (1), (2)
          """);
      for (String table : List.of("orders", "scans_1", "scans_2")) {
        secrets.sql("ALTER TABLE " + table + " REPLICA IDENTITY FULL");
      }
      rig.set("tables.\"public.scans\".topic", "scans");
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("DROP TABLE scans_1");
      rig.set("tables.\"public.orders\".partitions", 2);
      rig.set("tables.\"public.cards\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      assertThat(rig.run("purge", "--yes").err())
          .contains("topics that are in use", ": scans;")
          .doesNotContain("delete each", "orders");
      rig.run("purge", "--yes", "--keep", "scans").succeeded();
      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  @Test
  void aDroppedTablesTopicIsNamedThoughAnotherHasAlwaysExcludedThatName() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List.of("cards", "cards_old").forEach(secrets::createCards);
      secrets.exclude(Map.of("cards", List.of("pan")));
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("DROP TABLE cards_old");
      secrets.exclude(Map.of("cards*", List.of("pan")));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      CommandResult refused = rig.run("purge", "--yes");

      assertThat(refused.code()).isOne();
      assertThat(refused.err()).contains("rig.public.cards_old");
    }
  }

  @Test
  void aDroppedTablesTopicIsNotNamedIfItWasPurgedBeforeItsDrop() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List.of("cards", "cards_old").forEach(secrets::createCards);
      rig.startNodes();
      secrets.awaitLive();
      secrets.exclude(Map.of("cards*", List.of("pan")));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();
      secrets.sql("DROP TABLE cards_old");
      secrets.awaitLive();

      assertThat(rig.run("purge").out()).contains("No record holds");
    }
  }

  @Test
  void aDroppedTablesBlobOutlastsThePurgeOfALaterOne() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List.of("cards", "kept").forEach(secrets::createCards);
      Blob kept = addBlob(secrets, "kept");
      rig.startNodes();
      secrets.awaitLive();
      Blob secret = addBlob(secrets, "cards");
      secrets.sql("DROP TABLE kept");
      secrets.awaitLive();
      rig.set("tables.\"public.cards\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        assertThat(pipeline.blobs().missing(Set.of(kept, secret))).isEmpty();
        assertThat(rig.run("purge", "cards", "--yes").err()).contains("rig.public.kept");
        rig.run("purge", "cards", "--yes", "--keep", "rig.public.kept").succeeded();

        assertThat(pipeline.blobs().missing(Set.of(kept, secret))).containsExactly(secret);
      }
    }
  }

  static Blob addBlob(Secrets secrets, String table) {
    String text = "repeat('%c', 34000000)".formatted(table.charAt(0));
    secrets.sql("INSERT INTO %s VALUES ('visible', %s)".formatted(table, text));
    String hash = "SELECT encode(sha256(convert_to(%s, 'UTF8')), 'hex')".formatted(text);
    return new Blob(secrets.server().query(hash), 34_000_000);
  }

  @Test
  void aDroppedTablesTopicIsNamedThoughANamesakeHasWidenedIt() {
    assertThat(purgeBesideANamesake(2).err()).contains("in use", "rig.public.cards");
  }

  @Test
  void aDroppedTablesTopicIsNamedThoughANamesakeHasOnlyTakenItsLanes() {
    assertThat(purgeBesideANamesake(1).err()).contains("in use", "rig.public.cards");
  }

  private static CommandResult purgeBesideANamesake(int partitions) {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      List.of("cards", "wallet").forEach(secrets::createCards);
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql(
          "DROP TABLE cards; CREATE TABLE cards (id int); ALTER TABLE cards REPLICA IDENTITY FULL");
      secrets.awaitLive();
      rig.set("tables.\"public.cards\".partitions", partitions);
      rig.set("tables.\"public.wallet\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      return rig.run("purge", "--yes");
    }
  }

  @Test
  void nothingIsCutWhileAReplicaIsAway() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).brokers(3).set("shards", 1).build();
        Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      ((TestPostgres) rig.source())
          .server()
          .execute(
              "CREATE TABLE t AS SELECT 1 AS id, 'withheld' AS pan",
              "ALTER TABLE t REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      rig.set("tables.\"public.t\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      rig.run("status", "--wait-live=120").succeeded();

      rig.brokers().getLast().close();
      Programs.await("Kafka has noticed", () -> replicasInSync(admin) == 2);

      assertThat(rig.run("purge", "--yes").err()).contains("a replica of rig.public.t");
      assertThat(rig.run("tail", "t").out()).contains("withheld");
    }
  }

  /** In a new epoch, a restricted table that no gate has known waits for the operator. */
  private static void startAndAllow(Secrets secrets, String table) {
    secrets.rig.startNodes();
    secrets.allowOnceItWaits(table);
    secrets.awaitLive();
  }

  private static int replicasInSync(Admin admin) {
    var described = admin.describeTopics(List.of("rig.public.t")).topicNameValues();
    var topic = described.get("rig.public.t").toCompletionStage().toCompletableFuture().join();
    return topic.partitions().getFirst().isr().size();
  }
}
