package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Sources;
import dev.tidemark.testing.TestPostgres;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No event lacks a column unless a gap says so, and none has one that the role may not read. */
class GrantedColumnsIT {
  @AutoClose private final Secrets secrets = new Secrets(1);

  @BeforeEach
  void captureByGrantsOnColumns() {
    secrets.sql(
        "CREATE TABLE t AS SELECT 'visible' AS holder, '' AS memo",
        "CREATE ROLE capture LOGIN REPLICATION; GRANT SELECT (holder, memo) ON t TO capture");
    ((TestPostgres) secrets.rig.source()).logInAs("capture");
    secrets.sql(Sources.open(secrets.rig.config()).admin().setUpScript());
    secrets.rig.startNodes();
    secrets.awaitLive();
  }

  @Test
  void aColumnThatIsAddedAndGrantedTogetherCostsNothing() {
    long generation = secrets.lanes("t").getFirst().generation();

    secrets.sql(
        "ALTER TABLE t ADD note text; GRANT SELECT (note) ON t TO capture;"
            + " INSERT INTO t VALUES ('visible', '', 'fleeting'); DELETE FROM t WHERE note > ''");
    secrets.awaitLive();

    assertThat(filesThatHold(secrets.rig, "fleeting")).anyMatch(file -> file.contains("public.t"));
    assertThat(secrets.lanes("t").getFirst().generation()).isEqualTo(generation);
  }

  @Test
  void aColumnThatIsGrantedLaterHasAGap() {
    secrets.sql(
        "ALTER TABLE t ADD note text",
        "INSERT INTO t VALUES ('visible', '', 'withheld'); DELETE FROM t WHERE note > ''",
        "GRANT SELECT (note) ON t TO capture");
    secrets.awaitLive();

    assertThat(secrets.lanes("t").getFirst().gap()).isNotNull();
    secrets.assertNoLeak();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColumnThatGoesWithAMembershipFailsItsTable(boolean whileNoNodeRuns) {
    String write = "UPDATE t SET memo = 'withheld'; UPDATE t SET memo = ''";
    secrets.sql("GRANT pg_read_all_data TO capture", "REVOKE SELECT (memo) ON t FROM capture");
    secrets.awaitLive();

    if (whileNoNodeRuns) {
      secrets.rig.killNodes();
    }
    secrets.sql("REVOKE pg_read_all_data FROM capture");
    if (whileNoNodeRuns) {
      secrets.sql(write);
      secrets.rig.startNodes();
      secrets.assertNoLeak();
    }
    secrets.await("t", lane -> String.valueOf(lane.error()).contains("may not read memo"));
    secrets.sql(write);
    secrets.assertNoLeak();

    secrets.sql("GRANT pg_read_all_data TO capture");
    secrets.awaitLive();
    secrets.rig.run("verify").succeeded();
  }

  @Test
  void aRevokedColumnReachesNoTopicUntilItIsGrantedAgain() {
    revokeAndGrant("SELECT (memo) ON t", "capture", "may not read memo");
  }

  @Test
  void aTableWhoseSchemaIsRevokedReachesNoTopic() {
    revokeAndGrant("USAGE ON SCHEMA public", "PUBLIC, capture", "USAGE");
  }

  @Test
  void aColumnThatIsRevokedAndDroppedTogetherHasAGap() {
    secrets.sql(
        "REVOKE SELECT (memo) ON t FROM capture; UPDATE t SET memo = 'withheld'; ALTER TABLE t DROP memo");
    secrets.awaitLive();

    assertThat(secrets.lanes("t").getFirst().gap()).isNotNull();
    secrets.assertNoLeak();
  }

  private void revokeAndGrant(String right, String holders, String error) {
    String write = "UPDATE t SET memo = 'withheld'; UPDATE t SET memo = ''";
    secrets.sql("REVOKE " + right + " FROM " + holders, write);
    secrets.assertNoLeak();
    secrets.await("t", lane -> String.valueOf(lane.error()).contains(error));
    secrets.rig.killNodes();
    secrets.sql(write);
    secrets.rig.startNodes();
    secrets.assertNoLeak();

    secrets.sql("UPDATE t SET memo = 'later'", "GRANT " + right + " TO capture");
    secrets.awaitLive();

    assertThat(secrets.lanes("t").getFirst().gap()).isNotNull();
    secrets.rig.run("verify").succeeded();
    secrets.assertNoLeak();
  }
}
