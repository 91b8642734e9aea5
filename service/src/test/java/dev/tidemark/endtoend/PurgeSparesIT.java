package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.PurgeIT.topicsWithTheValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Records with no excluded column outlast a purge, if none that must go lies behind them. */
class PurgeSparesIT {
  private static final String RELOAD =
      "TRUNCATE %s; INSERT INTO %1$s (holder) SELECT 'visible' FROM generate_series(1, 50)";

  @Test
  void rowsThatShareAnArrowRecordWithATruncateStay() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.format", "arrow");
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      excludePan(secrets, "cards");
      secrets.sql(RELOAD.formatted("cards"));
      secrets.awaitLive();

      rig.run("purge", "--yes").succeeded();

      assertThat(rig.run("tail", "cards").out()).doesNotContain("withheld");
      rig.run("verify").succeeded();
    }
  }

  @Test
  void aNeighbourWhoseRowsShareAnArrowRecordWithATruncateIsNamed() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("shards", 1);
      rig.set("output.format", "arrow");
      rig.set("output.topics", "shared");
      secrets.createCards("cards");
      secrets.sql("CREATE TABLE rates (holder text); ALTER TABLE rates REPLICA IDENTITY FULL");
      secrets.sql("INSERT INTO rates VALUES ('visible')");
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql(RELOAD.formatted("rates"));
      secrets.awaitLive();
      secrets.sql("INSERT INTO cards VALUES ('visible', 'withheld')");
      excludePan(secrets, "cards");

      assertThat(rig.run("purge", "--yes").err()).endsWith("resnapshot --fresh public.rates\n");
    }
  }

  @Test
  void laterEventsStayThoughAnotherShardHasStartedAgain() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.events", true);
      secrets.createCards("cards");
      rig.startNodes();
      secrets.awaitLive();
      int own = secrets.lanes("cards").getFirst().placement().shards().getFirst();
      rig.killNodes();
      new TopicAccess(rig).empty("rig._checkpoints", shard -> shard != own);
      rig.startNodes();
      Programs.await("the shard stops", () -> rig.run("status").err().contains("new-epoch"));
      rig.run("new-epoch", "--kafka-intact", "--yes").succeeded();
      secrets.awaitLive();
      secrets.sql("INSERT INTO cards VALUES ('before', 'withheld')");
      excludePan(secrets, "cards");
      secrets.sql("INSERT INTO cards VALUES ('after', 'withheld')");
      secrets.awaitLive();

      rig.run("purge", "--yes").succeeded();

      assertOnlyLaterEventsAreLeft(rig);
    }
  }

  /** Release 0.8.0 took such a purge for done, and left the values in the table's topic. */
  @Test
  void laterEventsStayWhenAPurgeThatCountedAsDoneIsMadeUpFor() {
    try (Secrets secrets = new Secrets(1)) {
      Rig rig = secrets.rig;
      rig.set("output.events", true);
      secrets.createCards("cards");
      secrets.exclude(Map.of("cards", List.of("pan")));
      rig.startNodes();
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards ADD next text", "UPDATE cards SET next = pan");
      secrets.awaitLive();
      secrets.sql("ALTER TABLE cards DROP pan; ALTER TABLE cards RENAME next TO pan");
      secrets.awaitLive();
      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        List<GateHistory> settled =
            pipeline.catalog().gates().stream()
                .map(history -> history.next(history.boot(), history.steps(), 0))
                .toList();
        assertThat(pipeline.catalog().reviseGates(settled)).isTrue();
      }
      secrets.sql("INSERT INTO cards VALUES ('after', 'withheld')");
      secrets.awaitLive();

      assertThat(rig.run("purge", "--yes").err()).endsWith("resnapshot --fresh public.cards\n");
      rig.run("resnapshot", "--fresh", "cards").succeeded();
      secrets.awaitLive();
      rig.run("purge", "--yes").succeeded();

      assertOnlyLaterEventsAreLeft(rig);
    }
  }

  private static void assertOnlyLaterEventsAreLeft(Rig rig) {
    assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    assertThat(new TopicAccess(rig).read("rig.public.cards.events"))
        .map(event -> event.path("after").path("holder").asString(""))
        .contains("after");
  }

  private static void excludePan(Secrets secrets, String table) {
    secrets.awaitLive();
    secrets.exclude(Map.of(table, List.of("pan")));
    secrets.rig.restartNodesInTurn();
    secrets.awaitLive();
  }
}
