package dev.tidemark.endtoend;

import dev.tidemark.config.Sources;
import dev.tidemark.testing.TestPostgres;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The right to read a new table does not show what it is for, so that alone lets nothing out. */
class NewTableSecretsIT {
  @AutoClose private final Secrets secrets = new Secrets(1);

  @Test
  void aNewTableThatNobodyHasPreparedReachesNoTopic() {
    secrets.exclude(Map.of("cards", List.of("pan")));
    secrets.createCards("cards");
    secrets.sql(
        "CREATE ROLE capture LOGIN REPLICATION",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture");
    ((TestPostgres) secrets.rig.source()).logInAs("capture");
    secrets.sql(Sources.open(secrets.rig.config()).admin().setUpScript());
    secrets.rig.startNodes();
    secrets.awaitLive();

    secrets.sql(
        "CREATE TABLE grown (id int)",
        "ALTER TABLE grown ADD pan text",
        "INSERT INTO grown SELECT 1, pan FROM cards",
        "CREATE TABLE nested (id int)",
        "ALTER TABLE nested ADD card cards",
        "INSERT INTO nested SELECT 1, cards FROM cards",
        "CREATE TABLE brief (memo text); REVOKE SELECT ON brief FROM capture;"
            + " INSERT INTO brief VALUES ('withheld'); DROP TABLE brief");

    secrets.assertNoLeak();
  }
}
