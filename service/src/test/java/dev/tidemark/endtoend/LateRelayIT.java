package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Programs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The coordinator sees a new table at once, while the relay is still in the log before it. */
class LateRelayIT {
  private static final String MIGRATION =
      """
      ALTER TABLE cards RENAME pan TO pan_old; ALTER TABLE cards ADD pan text;
      CREATE TABLE backup AS SELECT holder, pan_old FROM cards;
      ALTER TABLE backup REPLICA IDENTITY FULL; ALTER TABLE cards DROP pan_old
      """;

  @AutoClose private final Secrets secrets = new Secrets(1);

  @Test
  void aBackupIsHeldBackByANameThatOnlyTheLogHas() {
    secrets.createCards("cards");
    secrets.sql("CREATE TABLE bulk (n int); ALTER TABLE bulk REPLICA IDENTITY FULL");
    secrets.exclude(Map.of("cards", List.of("pan")));
    secrets.rig.startNodes();
    secrets.awaitLive();

    secrets.sql("INSERT INTO bulk SELECT generate_series(1, 1000000);" + MIGRATION);

    assertTheBackupIsHeldBack();
  }

  @Test
  void aBackupIsHeldBackByANameThatOnlyALostLogHad() {
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
    secrets.rig.startNodes();
    secrets.awaitLive();
    secrets.rig.killNodes();

    String slot = " FROM pg_replication_slots WHERE slot_name = 'tidemark_rig'";
    Programs.await(
        "the slot is free",
        () -> secrets.server().query("SELECT 1" + slot + " AND active") == null);

    secrets.sql(MIGRATION, "SELECT pg_drop_replication_slot(slot_name)" + slot);
    secrets.rig.startNodes();

    assertTheBackupIsHeldBack();
  }

  private void assertTheBackupIsHeldBack() {
    secrets.await(
        "backup", lane -> lane.state() == TableState.FAILED || lane.state() == TableState.LIVE);

    secrets.assertNoLeak();
    assertThat(secrets.lanes("backup").getFirst().error()).contains("has the column", "pan_old");
  }
}
