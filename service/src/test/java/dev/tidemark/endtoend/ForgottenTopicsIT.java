package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void aNewEpochWaitsUntilEverySinkIsEmptiedThoughNothingShowsTheLostMove() {
    String attach = "ALTER TABLE root ATTACH PARTITION cards FOR VALUES IN ('visible')";
    secrets.sql(attach);
    secrets.awaitLive();
    rig.killNodes();
    secrets.sql("ALTER TABLE root DETACH PARTITION cards");

    restoreAndEmptyTheSinks();
    secrets.sql(attach);

    secrets.awaitLive();
    assertThat(ops("rig.public.root")).containsExactly("r");
    rig.run("verify").succeeded();
  }

  @Test
  void aTableThatMovedInWhatWasLostNeedsNoSecondConfirmation() {
    secrets.sql("ALTER TABLE root ATTACH PARTITION cards FOR VALUES IN ('visible')");
    secrets.awaitLive();

    restoreAndEmptyTheSinks();

    assertThat(ops("rig.public.root")).containsExactly("r");
    // Its sink has been emptied, so a delete with no key would make its count negative.
    assertThat(ops("rig.public.cards")).containsExactly("r");
    rig.run("verify").succeeded();
  }

  @Test
  void aPipelineThatRestartsByItselfWaitsForTheSinksThoughItsOnlyTableIsLeftOut() {
    secrets.sql("INSERT INTO cards VALUES ('visible')");
    secrets.awaitLive();
    rig.set("on_lost_history", "restart");
    rig.set("source.exclude", List.of("public.cards"));

    restoreAndEmptyTheSinks();
    rig.set("source.exclude", List.of());
    rig.restartNodesInTurn();

    secrets.awaitLive();
    rig.run("verify").succeeded();
  }

  private List<String> ops(String topic) {
    return new TopicAccess(rig).read(topic).stream().map(one -> one.get("op").asString()).toList();
  }

  private void restoreAndEmptyTheSinks() {
    backup.putBack();
    Recovery.awaitHalt(rig);
    assertThat(rig.run("status", "--wait-live=6").err()).contains("new-epoch");
    assertThat(rig.run("new-epoch").succeeded().out()).contains("move them aside");
    assertThat(rig.run("new-epoch", "--yes").err()).contains("--kafka-restored --emptied");
    assertThat(rig.run("new-epoch", "--yes", "--kafka-intact").err()).contains("--emptied");
    assertThat(rig.run("new-epoch", "--yes", "--kafka-restored").err()).contains("--emptied");
    rig.run("new-epoch", "--yes", "--kafka-restored", "--emptied").succeeded();
    secrets.awaitLive();
  }
}
