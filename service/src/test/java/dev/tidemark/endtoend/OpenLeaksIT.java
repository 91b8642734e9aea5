package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.Rig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table that has no gate of its own is judged by its columns' names. */
class OpenLeaksIT {
  @AutoClose private final Secrets secrets = new Secrets(1);
  private final Rig rig = secrets.rig;

  @BeforeEach
  void start() {
    secrets.createCards("cards");
    secrets.sql("CREATE TABLE spare (LIKE cards); ALTER TABLE spare REPLICA IDENTITY FULL");
    secrets.exclude(Map.of("cards*", List.of("pan")));
    rig.set("on_lost_history", "restart");
    rig.startNodes();
    secrets.awaitLive();
  }

  @Test
  @KnownIssue("an excluded column that was renamed before its table was included is emitted")
  void aTableThatIsMovedInKeepsItsRenamedSecret() {
    secrets.sql("CREATE SCHEMA IF NOT EXISTS scratch");
    secrets.createCards("scratch.cards_2");
    secrets.sql(
        "ALTER TABLE scratch.cards_2 RENAME pan TO pan_old; ALTER TABLE scratch.cards_2 ADD pan text",
        "ALTER TABLE scratch.cards_2 SET SCHEMA public");

    assertThatNoTopicHoldsIt();
  }

  @Test
  @KnownIssue("a table that takes another's name in a restore takes over its gate")
  void soDoesOneThatTradesNamesInARestore() {
    secrets.replaceSource();
    secrets.createCards("spare");
    secrets.sql("CREATE TABLE cards (LIKE spare); ALTER TABLE cards REPLICA IDENTITY FULL");
    rig.startNodes();
    secrets.await(
        "spare",
        lane -> lane.digest().rows() > 0 || String.valueOf(lane.error()).contains("allow"));

    assertThatNoTopicHoldsIt();
  }

  private void assertThatNoTopicHoldsIt() {
    var _ = rig.run("status", "--wait-live=120");
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
  }
}
