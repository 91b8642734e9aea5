package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Rig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table that has no gate of its own is not let in by its columns' names. */
class UngatedTablesIT {
  private static final String ASIDE =
      "ALTER TABLE %s RENAME pan TO pan_old; ALTER TABLE %1$s ADD pan text";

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
  void aTableThatIsMovedInOrLeavesAnExcludedParentKeepsItsRenamedSecret() {
    secrets.sql("CREATE SCHEMA scratch");
    secrets.createCards("scratch.cards_2");
    secrets.sql(
        "CREATE TABLE scratch.days (day text, pan text) PARTITION BY LIST (day)",
        "CREATE TABLE cards_3 PARTITION OF scratch.days DEFAULT",
        "INSERT INTO cards_3 VALUES ('visible', 'withheld')",
        ASIDE.formatted("scratch.days").replace("pan_old", "former"),
        "ALTER TABLE scratch.days DETACH PARTITION cards_3",
        ASIDE.formatted("scratch.cards_2"),
        "ALTER TABLE scratch.cards_2 SET SCHEMA public");

    assertThatItWaits("cards_2");
    assertThatItWaits("cards_3");
  }

  @Test
  void aTableThatTradesNamesInARestoreKeepsItsRenamedSecret() {
    secrets.replaceSource();
    secrets.createCards("spare");
    secrets.sql("CREATE TABLE cards (LIKE spare); ALTER TABLE cards REPLICA IDENTITY FULL");
    rig.startNodes();

    assertThatItWaits("spare");
  }

  private void assertThatItWaits(String table) {
    secrets.await(
        table, lane -> lane.digest().rows() > 0 || String.valueOf(lane.error()).contains("allow"));
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
  }
}
