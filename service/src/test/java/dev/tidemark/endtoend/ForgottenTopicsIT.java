package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sinks may have read a debezium topic that a table began only after Kafka's backup. */
class ForgottenTopicsIT {
  @AutoClose private final Secrets secrets = new Secrets(1);
  private final Rig rig = secrets.rig;
  private final BrokerBackup backup = new BrokerBackup(rig);

  @BeforeEach
  void backUp() {
    rig.set("output.format", "debezium");
    rig.set("output.topic", "rig.{root}");
    secrets.createCards("cards");
    secrets.sql("CREATE TABLE root (LIKE cards) PARTITION BY LIST (holder)");
    rig.startNodes();
    secrets.awaitLive();
    backup.take();
    rig.startNodes();
  }

  @Test
  void aTableThatHadMovedAsksAboutTheSinksOfItsNewTopic() {
    secrets.sql("ALTER TABLE root ATTACH PARTITION cards FOR VALUES IN ('visible')");
    secrets.awaitLive();

    restore();

    assertThat(rig.run("status", "--wait-live=120").err()).contains("public.cards", "--emptied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete", "keep"})
  void soDoesOneThatIsIncludedOnlyAfterTheNewEpoch(String onDrop) {
    secrets.sql(
        "CREATE TABLE late PARTITION OF root FOR VALUES IN ('visible')",
        "INSERT INTO late VALUES ('visible')");
    secrets.awaitLive();
    rig.set("tables", Map.of("public.late", Map.of("on_drop", onDrop)));
    rig.set("source.exclude", List.of("public.late"));

    restore();
    secrets.awaitLive();
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();

    assertThat(rig.run("status", "--wait-live=120").err()).contains("public.late", "--emptied");
  }

  @Test
  @KnownIssue("nothing records a topic that a table had only within what Kafka has lost")
  void andOneThatMovesThereAgainOnlyAfterTheNewEpoch() {
    String attach = "ALTER TABLE root ATTACH PARTITION cards FOR VALUES IN ('visible')";
    secrets.sql(attach);
    secrets.awaitLive();
    rig.killNodes();
    secrets.sql("ALTER TABLE root DETACH PARTITION cards");
    restore();
    secrets.awaitLive();

    secrets.sql(attach);

    assertThat(rig.run("status", "--wait-live=120").err()).contains("public.cards", "--emptied");
  }

  private void restore() {
    backup.putBack();
    Programs.await("it has halted", () -> rig.nodes().getLast().log().contains("new-epoch"));
    rig.run("new-epoch", "--yes", "--kafka-restored").succeeded();
  }
}
