package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.PurgeAfterMigrationsIT.addBlob;
import static dev.tidemark.endtoend.PurgeIT.topicsWithTheValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of tables and columns that are gone. */
class PurgeOfRemainsIT {
  @Test
  void aDetachedPartitionsBlobOutlastsThePurgeOfAnotherTable() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      secrets.sql(
          """
          CREATE TABLE scans (holder text, body text) PARTITION BY LIST (holder);
          CREATE TABLE scans_1 PARTITION OF scans DEFAULT; ALTER TABLE scans_1 REPLICA IDENTITY FULL
          """);
      rig.set("tables.\"public.scans\".topic", "scans");
      Blob kept = addBlob(secrets, "scans_1");
      rig.startNodes();
      secrets.awaitLive();
      Blob secret = addBlob(secrets, "cards");
      secrets.sql("ALTER TABLE scans DETACH PARTITION scans_1; TRUNCATE scans_1");
      secrets.await("scans_1", lane -> !lane.placement().topic().equals("scans"));
      rig.set("tables.\"public.cards\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();

      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        assertThat(rig.run("purge", "cards", "--yes").err()).contains(": scans;");

        assertThat(pipeline.blobs().missing(Set.of(kept, secret))).containsExactly(secret);
      }
    }
  }

  @Test
  void theBlobOfATableThatHasMovedFromADeletedTopicOutlastsThePurgeOfAnotherTable()
      throws Exception {
    try (Secrets secrets = new Secrets(1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", secrets.rig.bootstrap()))) {
      Rig rig = secrets.rig;
      List.of("cards", "scans_1").forEach(secrets::createCards);
      secrets.sql("CREATE TABLE scans (LIKE scans_1) PARTITION BY LIST (holder)");
      rig.set("tables.\"public.scans\".topic", "scans");
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("ALTER TABLE scans ATTACH PARTITION scans_1 DEFAULT");
      secrets.await("scans_1", lane -> lane.placement().topic().equals("scans"));
      Blob living = addBlob(secrets, "scans_1");
      rig.set("tables.\"public.cards\".exclude_columns", List.of("pan"));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      admin.deleteTopics(List.of("rig.public.scans_1")).all().get();
      Programs.await("it is no longer named", () -> rig.run("purge", "cards").code() == 0);

      rig.run("purge", "cards", "--yes").succeeded();

      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        assertThat(pipeline.blobs().missing(Set.of(living))).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDroppedTablesEarlyRecordsAndBlobsGoOnceItsTopicHas(boolean onlyEarlyHadIt)
      throws Exception {
    try (Secrets secrets = new Secrets(1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", secrets.rig.bootstrap()))) {
      Rig rig = secrets.rig;
      List.of("cards", "cards_old").forEach(secrets::createCards);
      secrets.exclude(Map.of("cards", List.of("pan")));
      rig.set("source.on_schema_change", "stop");
      Blob blob = addBlob(secrets, "cards_old");
      if (onlyEarlyHadIt) {
        secrets.sql("ALTER TABLE cards_old DROP pan");
      }
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql(
          "ALTER TABLE cards_old ADD %s text DEFAULT ''".formatted(onlyEarlyHadIt ? "pan" : "more"),
          "INSERT INTO cards_old VALUES ('visible', 'withheld')");
      secrets.await("cards_old", lane -> lane.state() == TableState.FAILED && lane.earlySeq() > 0);
      secrets.sql("DROP TABLE cards_old");
      secrets.exclude(Map.of("cards*", List.of("pan")));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      assertThat(topicsWithTheValue(rig)).contains("rig.early");

      if (!onlyEarlyHadIt) {
        assertThat(rig.run("purge").err()).contains("rig.public.cards_old");
        admin.deleteTopics(List.of("rig.public.cards_old")).all().get();
        Programs.await("it is no longer named", () -> rig.run("purge").code() == 0);
      }
      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        assertThat(pipeline.blobs().missing(Set.of(blob))).containsExactly(blob);
      }
      assertThat(rig.run("purge").out()).contains("No record holds");
    }
  }

  @Test
  void aDroppedColumnIsPurgedThoughAnUpgradeRecordedNoDebtForIt() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      secrets.exclude(Map.of("cards", List.of("pan")));
      rig.restartNodesInTurn();
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards DROP pan");
      secrets.exclude(Map.of());
      rig.restartNodesInTurn();
      secrets.awaitLive();
      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        var catalog = pipeline.catalog();
        var settled = catalog.gates().stream().map(one -> one.next(one.boot(), one.steps(), 0));
        assertThat(catalog.reviseGates(settled.toList())).isTrue();
      }

      rig.run("purge", "--yes").succeeded();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
      assertThat(rig.run("purge").out()).contains("No record holds");
    }
  }
}
